import gzip

import pytest

from skywatch.base.errors import InputError
from skywatch.offline.files.receivers import read_receivers, write_receivers

UUID = "11111111-2222-4333-8444-55555555555a"
CLEAN = f"id,uuid,lat,lon,alt_m\n007,{UUID},47.25,-8.5,1250\nZürich,,0,180,-3.5\n"


def read(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "receivers.csv"
    path.write_bytes(text.encode(encoding))
    return read_receivers(path)


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", ";").replace(".", ","),
        CLEAN.replace(",", " , "),
        CLEAN.replace(UUID, UUID.upper()).replace("id,uuid,lat,lon,alt_m", "ID,UUID,Lat,Lon,Alt M"),
        "sep=,\nOur receivers,,,,\n\n" + CLEAN.replace("\n", "\n,,,,\n\n"),
        CLEAN.replace("alt_m\n", "alt_m,notes\n").replace("1250", '1250,"roof, north\nside"'),
        CLEAN.replace("\n", ",,\n"),
        CLEAN.replace("lat,lon,alt_m", "Latitude,Longitude,Altitude (m)"),
    ],
)
def test_a_list_reads_the_same_however_it_was_saved(tmp_path, text):
    sites, uuids = read(tmp_path, text)

    assert (sites.ids, uuids) == (["007", "Zürich"], [UUID, None])
    assert sites.places[["lat", "lon", "alt_m"]].tolist() == [(47.25, -8.5, 1250), (0, 180, -3.5)]


def test_what_is_written_reads_back(tmp_path):
    receivers = read(tmp_path, CLEAN)
    write_receivers(tmp_path / "again.csv", receivers)
    again = read_receivers(tmp_path / "again.csv")

    assert (again.sites.ids, again.uuids) == (receivers.sites.ids, receivers.uuids)
    assert (again.sites.places == receivers.sites.places).all()


def test_uuids_are_needed_only_for_live_feeds(tmp_path):
    assert read(tmp_path, "lon,lat,alt_m,id\n1,2,3,a\n").uuids == [None]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (CLEAN.replace("47.25", "147.25"), "row 2: lat '147.25' is not between -90 and 90"),
        (CLEAN.replace("47.25", ""), "row 2: lat is empty"),
        ("Title\n\n" + CLEAN.replace("1250", "1250 m"), "row 4: alt_m '1250 m' is not a plain"),
        (CLEAN.replace("1250", '"1,250"'), "row 2: alt_m '1,250' is not a plain number"),
        (CLEAN.replace("47.25", "47,25"), "row 2 has 6 values"),
        ("id;lat;lon;alt_m\na;47,25;8,5;1.250\n", "row 2: alt_m '1.250' has a point"),
        (CLEAN.replace("Zürich", "007"), "row 3: id '007' is also in row 2"),
        (CLEAN.replace("Zürich,", f"b,{UUID}"), "row 3: uuid is also in row 2"),
        (CLEAN.replace(UUID, UUID[:-1]), "row 2: uuid is not hex"),
        (CLEAN.replace("007", "a\x1b"), "row 2: id .* has a control character"),
        (CLEAN.replace("alt_m", "height"), "has no column alt_m"),
        ("id,lat,lon,alt_m\n", "lists no receivers"),
    ],
)
def test_an_error_names_the_file_row_and_cause_but_no_secret(tmp_path, text, cause):
    with pytest.raises(InputError, match=f"receivers.csv.* {cause}") as error:
        read(tmp_path, text)
    assert UUID[:-1] not in str(error.value)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_another_encoding_is_refused_with_the_remedy(tmp_path, encoding):
    with pytest.raises(InputError, match="CSV UTF-8"):
        read(tmp_path, CLEAN, encoding)


def test_a_compressed_file_is_refused_with_the_remedy(tmp_path):
    path = tmp_path / "receivers.csv.gz"
    path.write_bytes(gzip.compress(CLEAN.encode()))
    with pytest.raises(InputError, match="decompress it"):
        read_receivers(path)


@pytest.mark.parametrize(("rows", "closed_in"), [(100, None), (100, 60), (12, None), (5000, None)])
def test_an_unclosed_quote_in_another_column_is_refused_and_hides_no_row(tmp_path, rows, closed_in):
    notes = {10: '"on the roof', closed_in: 'mast of 12"'}
    lines = [f"r{n},,47.{n},8.5,400,{notes.get(n, '')}\n" for n in range(rows)]
    with pytest.raises(InputError, match="row 12 has a quotation mark"):
        read(tmp_path, "id,uuid,lat,lon,alt_m,notes\n" + "".join(lines))


@pytest.mark.parametrize("secret", [UUID, UUID.upper(), UUID.replace("-", "")])
@pytest.mark.parametrize("row", ["a,47.2,{},8.5,400", "a,,47.2,8.5,{}", "{0},,1,2,3\n{0},,1,2,3"])
def test_a_uuid_in_the_wrong_column_is_not_shown(tmp_path, row, secret):
    with pytest.raises(InputError, match=r"\(a UUID\)") as error:
        read(tmp_path, f"id,uuid,lat,lon,alt_m\n{row.format(secret)}\n")
    assert "5555" not in str(error.value)
