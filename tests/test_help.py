import re

from click.testing import CliRunner

from skywatch.cli import main


def test_the_help_lists_every_command_once():
    listed = re.findall(r"^  ([a-z][a-z-]*)  ", CliRunner().invoke(main, "--help").output, re.M)
    assert sorted(listed) == main.list_commands(None)
