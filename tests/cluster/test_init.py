"""What `init` tells the administrator."""

from tests.support.cluster import skywatch, write_inputs


def test_it_says_how_long_the_disks_will_last_or_how_far_they_will_fill(tmp_path):
    receivers, operators = write_inputs(tmp_path)
    rows = "".join(f"r{n},00000000-0000-4000-8000-{n:012},47,{n / 100},400\n" for n in range(4000))
    receivers.write_text(receivers.read_text().splitlines(keepends=True)[0] + rows)
    machines = "a=10.0.0.1", "b=10.0.0.2", "c=10.0.0.3"

    def said(folder, *options):
        inputs = "--receivers", receivers, "--operators", operators
        return skywatch("init", *machines, "--out", tmp_path / folder, *inputs, *options).stderr

    assert "165.0 GB a day, so each 1,000 GB lasts 6 days" in said("x")
    assert "to 1,650 GB in 10 days" in said("y", "--retention-days", 10)
