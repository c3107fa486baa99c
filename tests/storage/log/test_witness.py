"""What may become of a server's folder, and whether its proof outlasts that. No server runs."""

import os
import secrets
import shutil
import struct
import subprocess
import time

import pytest
from msgspec.structs import replace

from skywatch.storage.log import Access, Server
from skywatch.storage.log.server import files, proof, witness
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.files import Position, Tail
from skywatch.storage.log.server.witness import PID_FILE, Witness, process_identity
from tests.storage.log.test_simulation import plant

GROUPS = META, "busy", "idle"


class Folder:
    """Raft logs in JetStream's format, and a process that stands for their server."""

    def __init__(self, path):
        self.path, self.disk = path / "data", Disk(path / "data")
        access = Access((Server("a", "", 0, 0),), secrets.token_hex())
        self.witness, self.entries = Witness(access, "a", self.disk), dict.fromkeys(GROUPS, 0)
        for group in GROUPS:
            self.block(group).parent.mkdir(parents=True)
            self.append(group, 3)
        self.start()

    def block(self, group="busy", number=1):
        return self.path / "jetstream/system/_js_" / group / "msgs" / f"{number}.blk"

    def append(self, group="busy", count=1, number=1):
        for _ in range(count):
            self.entries[group] += 1
            entry = struct.pack("<8xQ24xH", 7, 0)
            message = struct.pack("<IQQH", 30 + len(entry), self.entries[group], 0, 0) + entry
            with (block := self.block(group, number)).open("ab") as file:
                file.write(message + files._message_seal(block, message))

    def start(self):
        self.server = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        (self.path / PID_FILE).write_text(str(self.server.pid))
        self.witness.begin(1, frozenset())
        process = process_identity(self.server.pid)
        self.witness.keep(replace(self.witness.look(), process=process))
        time.sleep(0.02)  # so that a copy's times differ, on the coarsest clock

    def crash(self):
        self.server.kill()
        self.server.communicate()

    def copy(self):
        return shutil.copytree(self.path, self.path.with_name("copy"))

    def look_away(self, seconds):
        """As if the last look had been that much earlier."""
        last = (before := self.witness._change(lambda same: same)).last
        times = {"uptime_s": last.uptime_s - seconds, "wall_ns": last.wall_ns - int(seconds * 1e9)}
        self.witness.keep(replace(before, last=replace(last, **times)))

    def withheld(self):
        """What the gate would find. None if there is no proof."""
        found = (now := self.witness.look()) and now.at_start(self.disk.positions())
        return found and found.withheld


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(witness, "_MEMORY", tmp_path)
    monkeypatch.setattr(witness, "_mount_of", lambda _device: 1)
    monkeypatch.setattr(proof, "WATCHED_S", 60)  # or a busy host would look away by itself
    made = Folder(tmp_path)
    yield made
    made.crash()


def crashes(f, _patch):
    f.append()
    f.witness.look()
    f.append(count=2, number=2)
    f.crash()


def crashes_with_its_supervisor(f, patch):
    crashes(f, patch)
    f.look_away(50)
    f.witness.look()
    f.look_away(500)


def compacts_its_log(f, _patch):
    f.append(count=5)
    f.witness.look()
    (snapshot := f.block().parents[1] / "snapshots" / "snap.7.8").parent.mkdir()
    snapshot.write_bytes(bytes(28) + files._seal("busy", bytes(28)))
    f.block().unlink()
    f.append(number=2)
    f.crash()


def fills_its_disk_amid_an_entry(f, patch):
    f.append(count=2)
    os.truncate(f.block(), f.block().stat().st_size - 5)
    with patch.context() as full:
        full.setattr(Disk, "is_full", True)
        f.witness.look()
    f.crash()


def is_swapped_for_a_copy(f, _patch):
    """One that lacks only what was written since the last look, and before the next."""
    copy = f.copy()
    f.append()
    f.crash()
    shutil.rmtree(f.path)
    copy.rename(f.path)


def is_overwritten_in_place(f, _patch):
    copy = f.copy()
    f.append()
    f.crash()
    shutil.copytree(copy, f.path, dirs_exist_ok=True)


def is_swapped_back_after_a_copy_has_run(f, _patch):
    f.crash()
    f.witness.look()
    copy, original = f.copy(), f.path.rename(f.path.with_name("original"))
    copy.rename(f.path)
    f.start()
    f.append()
    f.crash()
    shutil.rmtree(f.path)
    original.rename(f.path)


def is_emptied(f, _patch):
    f.crash()
    shutil.rmtree(f.path)


def is_mounted_again(f, patch):
    f.crash()
    patch.setattr(witness, "_mount_of", lambda _device: 2)


def lies_unseen_on_a_file_system_that_can_roll_back(f, patch):
    patch.setattr(witness, "_mount_of", lambda _device: None)
    f.crash()
    f.start()
    f.crash()
    f.look_away(100)


def lies_unseen_for_long(f, _patch):
    f.crash()
    f.witness.look()
    f.look_away(700)


def is_still_running(_f, _patch):
    pass


def _cut_back(f):
    size = f.block().stat().st_size
    f.append()
    return lambda: os.truncate(f.block(), size)


def is_cut_short_as_it_dies(f, _patch):
    f.append()
    f.crash()
    os.truncate(f.block(), f.block().stat().st_size - 1)


def is_cut_back_as_it_dies(f, _patch):
    cut = _cut_back(f)
    f.witness.look()
    f.crash()
    cut()


def is_cut_back_while_frozen(f, _patch):
    cut = _cut_back(f)
    f.witness.look()
    cut()
    f.witness.look()
    f.crash()


def is_cut_back_after_an_unseen_death(f, _patch):
    cut = _cut_back(f)
    f.crash()
    f.look_away(100)
    cut()


def loses_its_vote_while_down(f, _patch):
    (vote := f.block().parents[1] / files.TERM_FILE).write_bytes(bytes(16))
    f.crash()
    f.witness.look()
    vote.unlink()


def loses_a_group(f, _patch):
    f.crash()
    shutil.rmtree(f.block().parents[1])


def rots(f, _patch):
    f.append()
    f.block().write_bytes(f.block().read_bytes()[:-1] + b"?")  # which no quick look shows
    f.crash()


FATES = {
    crashes: set(),
    crashes_with_its_supervisor: set(),
    compacts_its_log: set(),
    fills_its_disk_amid_an_entry: set(),
    is_swapped_for_a_copy: None,
    is_overwritten_in_place: None,
    is_swapped_back_after_a_copy_has_run: None,
    is_emptied: None,
    is_mounted_again: None,
    lies_unseen_on_a_file_system_that_can_roll_back: None,
    lies_unseen_for_long: None,
    is_still_running: None,
    is_cut_short_as_it_dies: {"busy"},
    is_cut_back_as_it_dies: {"busy"},
    is_cut_back_while_frozen: {"busy"},
    is_cut_back_after_an_unseen_death: {"busy"},
    loses_its_vote_while_down: {"busy"},
    loses_a_group: {"busy"},
    rots: {"busy"},
}
PLANTED = [
    (is_swapped_for_a_copy, "look.label != last.label", "False"),
    (is_mounted_again, " or look.mount != last.mount", ""),
    (lies_unseen_on_a_file_system_that_can_roll_back, "if look.mount is None", "if False"),
    (lies_unseen_for_long, "else LET_GO_S", "else 1e9"),
    (is_still_running, " or self.last.is_alive else", " else"),
    (is_cut_short_as_it_dies, " and not tail.is_torn and", " and"),
    (is_cut_back_as_it_dies, " and self._reaches(group, tail.end)", ""),
    (is_cut_back_while_frozen, "last.tails | reached", "look.tails"),
    (is_cut_back_after_an_unseen_death, "return is_its_own and", "return"),
    (loses_its_vote_while_down, " or not self.last.is_alive:", ":"),
    (rots, "union(damaged, unfit)", "union(unfit)"),
]


@pytest.mark.parametrize("fate", FATES, ids=lambda fate: fate.__name__)
def test_what_is_withheld_from_a_server_whose_folder(fate, folder, monkeypatch):
    fate(folder, monkeypatch)
    assert folder.withheld() == FATES[fate]


@pytest.mark.parametrize(("fate", "right", "wrong"), PLANTED, ids=[p[0].__name__ for p in PLANTED])
def test_each_rule_is_needed(fate, right, wrong, folder, monkeypatch):
    plant(monkeypatch, proof, right, wrong)
    fate(folder, monkeypatch)
    assert folder.withheld() == set()


def test_only_a_folder_that_lay_unseen_needs_the_word_of_the_other_servers(folder):
    folder.crash()
    assert not folder.witness.look().was_let_go
    folder.look_away(100)
    assert folder.witness.look().was_let_go
    assert folder.witness.look().was_let_go


def test_a_quick_look_finds_the_end_that_the_gate_reads_also_in_a_log_that_was_rewritten(folder):
    group, tail = folder.block().parents[1], Tail()
    for count, kept_bytes in [(4, None), (0, 144), (6, None), (2, 0)]:
        if kept_bytes is not None:
            os.truncate(folder.block(), kept_bytes)
            folder.entries["busy"] = kept_bytes // 72
        folder.append(count=count)
        tail = files.tail(group, tail)
        assert tail.end == files.position(group) == Position(7, folder.entries["busy"])


def test_a_proof_that_another_user_has_written_is_none(folder, monkeypatch):
    folder.crash()
    monkeypatch.setattr(os, "geteuid", lambda: 12345)
    assert folder.withheld() is None


@pytest.mark.parametrize("is_running", [True, False])
def test_a_proof_that_a_logout_deletes_is_made_again_only_while_its_server_runs(folder, is_running):
    if not is_running:
        folder.crash()
    folder.witness._file.unlink()
    folder.witness.look()
    if is_running:
        folder.crash()
    assert folder.withheld() == (set() if is_running else None)
