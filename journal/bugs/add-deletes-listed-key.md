# `machines add` deleted a key that the cluster had listed, and an interrupted `init` could not be run again

Found by an independent reading of the code, and shown by the tests below.

**How it showed.** If the commit of `machines add` or `replace` landed but its answer was lost, the command emptied the new folder. The cluster then waited for a machine whose key nobody had,
and a second `add` was refused. An `init` that failed half way left an authority's key and folders that a second one refused.

**Cause.** Any error was taken to mean that nothing had changed.

**Fix.** The folder is emptied only if no change was ever proposed. A rerun keeps the key that it finds there, commits only if the layout does not list it yet, and finishes the folder.
`init` notes which folders it is writing, and a rerun deletes those first, unless one has been served.

**Test.** The tests of a rerun and of an interrupted `init` in tests/cluster/test_machine_commands.py.
