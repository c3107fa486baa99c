# `--model` copies every file in the model's folder to every machine

Open. Rank 3. Found by an independent test of the administrator's commands.

- **Promise:** the cluster keeps only digests of feeders' UUIDs.
- **Trigger:** the model is saved beside the input files, as by `score --save-model .`, and given to `init --model`.
- **Expected:** only `model.zst` is copied.
- **Got:** each machine's folder has `model/receivers.csv`, with every UUID in clear, and the recording too.
- **Cause:** `copy_model` (`cluster/planning/folders.py`) copies the whole tree. By reading: `up` and `machines add` do
  the same; a `--dir` inside the model's folder is copied into itself; and `up --dir .` deletes whatever `./model` held.
- **Runs:** it showed in each of two runs. The control, with a folder for the model alone, passed.
- **Script:** `tests/finds/admin/model-folder-copied-whole.py`
