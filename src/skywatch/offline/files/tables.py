"""Columns of a CSV or Parquet file, in batches that can name the row of a bad value."""

import csv
import itertools
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skywatch.base.errors import InputError
from skywatch.base.jit import Array

_BATCH_ROWS = 1 << 16
_OWN_NAMES = {
    "latitude": "lat",
    **dict.fromkeys(["longitude", "long", "lng"], "lon"),
    **dict.fromkeys(["altitude_m", "height_m", "elevation_m"], "alt_m"),  # with no unit, maybe feet
}
_TITLE_ROWS = 50
_NUMBER = r"^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$"
_DIGITS = re.compile(r"[\s\"]*[-+\N{MINUS SIGN}]?\d[\d.,]*[\s\"]*")
_UNCLOSED = 'has a quotation mark (") that is not closed, and so hides the rows after it'
_MISSING = ["", "null", "none", "nan", "na", "n/a"]
_DECIMAL_COMMA = re.compile(r"(?![-+]?[1-9]\d{0,2},\d{3}$)[-+]?\d+,\d+")  # 1,234 proves nothing
_DATE = r"^\d{4}-\d\d-\d\d[ T]\d\d:\d\d"
_SECRET = re.compile(r"(?=[-0-9a-f]{16})[0-9a-f]+(-[0-9a-f]+){2,}|[0-9a-f]{32}", re.IGNORECASE)


@dataclass(frozen=True)
class Rows:
    path: Path
    columns: dict[str, pa.Array]  # by lower-case name; text, if they come from CSV
    numbering: Sequence[int]  # as a spreadsheet shows them, or from 0 in Parquet
    decimal_comma: bool = False

    def __len__(self) -> int:
        return len(self.numbering)

    def describe(self, index: int, name: str, cause: str) -> str:
        value = self.columns[name][index].as_py()
        hidden = _SECRET.sub("(a UUID)", repr(value))
        shown = "is empty" if value in (None, "") else f"{hidden:.60} {cause}"
        return f"{self.path}, row {self.numbering[index]}: {name} {shown}"

    def refuse(self, bad: Array, name: str, cause: str) -> None:
        if bad.any():
            raise InputError(self.describe(int(bad.argmax()), name, cause))

    def numbers(self, name: str, low: float, high: float, empty: float = np.nan) -> Array:
        """A column as floats within limits. Empty cells are refused, unless given a value."""
        column = self.columns[name]
        if is_text(column):
            column = self._numerals(name)
        try:
            values = column.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
        except pa.ArrowException as error:
            raise InputError(f"{self.path}: {name} holds {column.type}, not numbers") from error
        if not (values.min() >= low and values.max() <= high):
            values = np.where(np.isnan(values), empty, values)
            within = (values >= low) & (values <= high)
            self.refuse(~within, name, f"is not between {low:,.0f} and {high:,.0f}")
        return np.asarray(values)

    def unix_times(self, name: str, last: float) -> Array:
        """Unix seconds, from numbers, Parquet timestamps, or ISO dates that give their zone."""
        column = self.columns[name]
        if is_text(column) and re.match(_DATE, column[0].as_py() or ""):
            cause = "is not a date with its time zone; add Z if it is UTC, or give Unix seconds"
            self.refuse(~self.matches(name, _DATE + r".*(Z|[-+]\d\d(:?\d\d)?)$"), name, cause)
        elif not pa.types.is_timestamp(column.type):
            return self.numbers(name, 0, last)
        try:
            nanoseconds = column.cast(pa.timestamp("ns", "UTC")).cast(pa.int64())
        except pa.ArrowException as error:
            raise InputError(f"{self.path}: {name} has a bad date: {error}") from error
        self.refuse(np.asarray(nanoseconds.is_null()), name, "is empty")
        seconds, rest = np.divmod(nanoseconds.to_numpy(), 10**9)
        return np.asarray(seconds + rest / 1e9)

    def matches(self, name: str, pattern: str) -> Array:
        if not is_text(self.columns[name]):
            return np.zeros(len(self), bool)
        found = pc.match_substring_regex(self.columns[name].cast(pa.string()), pattern)
        return np.asarray(found.fill_null(False))

    def _numerals(self, name: str) -> pa.Array:
        text = pc.replace_substring(self.columns[name].cast(pa.string()), "\N{MINUS SIGN}", "-")
        if self.decimal_comma:
            self.refuse(self.matches(name, r"\."), name, "has a point, among decimal commas")
            text = pc.replace_substring(text, ",", ".")
        text = pc.if_else(pc.is_in(pc.utf8_lower(text), pa.array(_MISSING)), None, text)
        plain = np.asarray(pc.match_substring_regex(text, _NUMBER).fill_null(True))
        self.refuse(~plain, name, "is not a plain number, without units or thousands separators")
        return text


def is_text(column: pa.Array) -> bool:
    kind = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    return kind in (pa.string(), pa.large_string(), pa.string_view())


def is_parquet(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"PAR1"


def read_parquet(path: Path, names: Sequence[str], repetitive: str) -> Iterator[Rows]:
    """The `repetitive` column is left as a dictionary, which saves making its strings."""
    try:
        schema = pq.read_schema(path)
        spelled = {name.lower(): name for name in schema.names}
        if not spelled.keys() >= set(names):
            raise _lacks(path, names, list(spelled))
        with pq.ParquetFile(path, read_dictionary=[spelled[repetitive]], pre_buffer=False) as file:
            first = 0
            wanted = [spelled[name] for name in names]
            for batch in file.iter_batches(_BATCH_ROWS, columns=wanted, use_threads=False):
                if len(batch):
                    columns = {name: batch[spelled[name]] for name in names}
                    yield Rows(path, columns, range(first, first := first + len(batch)))
    except (pa.ArrowException, OSError) as error:
        raise InputError(f"{path}: damaged Parquet: {error}") from error


def read_csv(path: Path, names: Sequence[str], optional: Sequence[str] = ()) -> Iterator[Rows]:
    """Passes over title rows, empty rows, other columns and the spaces round a value."""
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            line, separator, header = _find_header(path, file, names)
            wanted = {name: header.index(name) for name in (*names, *optional) if name in header}
            if twice := [name for name in wanted if header.count(name) > 1]:
                raise InputError(f"{path}, row {line}: two columns are called {twice[0]}")
            rows = _filled_rows(path, file, line, separator, len(header))
            decimal_comma = False
            while batch := list(itertools.islice(rows, _BATCH_ROWS // 8)):
                numbering, *cells = zip(*batch, strict=True)
                sample = (cell.strip() for at in wanted.values() for cell in cells[at][:200])
                decimal_comma = decimal_comma or any(map(_DECIMAL_COMMA.fullmatch, sample))
                columns = {
                    n: pc.utf8_trim_whitespace(pa.array(cells[i])) for n, i in wanted.items()
                }
                yield Rows(path, columns, numbering, decimal_comma)
    except UnicodeDecodeError as error:
        is_packed = path.suffix.lower() in {".gz", ".zst", ".xz", ".bz2", ".zip"}
        remedy = "decompress it" if is_packed else 'save it as "CSV UTF-8"'
        raise InputError(f"{path} is not UTF-8 text; {remedy}") from error
    except csv.Error as error:
        raise InputError(f"{path}: broken CSV: {error}") from error


def _find_header(path: Path, file: TextIO, names: Sequence[str]) -> tuple[int, str, list[str]]:
    nearest: list[str] = []
    for line, text in enumerate(itertools.islice(file, _TITLE_ROWS), 1):
        for separator in ",;\t|":
            cells = next(csv.reader([text], delimiter=separator, skipinitialspace=True))
            header = [re.sub(r"[\s()-]+", "_", cell.lower()).strip("_") for cell in cells]
            others = {
                other: own for other, own in _OWN_NAMES.items() if own in {*names} - {*header}
            }
            header = [others.get(name, name) for name in header]
            if set(names) <= set(header):
                return line, separator, header
            nearest = max(nearest, header, key=lambda found: len(set(names) & set(found)))
    raise _lacks(path, names, nearest)


def _lacks(path: Path, names: Sequence[str], found: Sequence[str]) -> InputError:
    missing = ", ".join(name for name in names if name not in found)
    return InputError(f"{path} has no column {missing}; its header must name {', '.join(names)}")


def _filled_rows(
    path: Path, file: TextIO, line: int, separator: str, width: int
) -> Iterator[tuple[int, *tuple[str, ...]]]:
    reader = csv.reader(file, delimiter=separator, skipinitialspace=True)
    number, lines_read = line, 0
    try:
        for number, cells in enumerate(reader, line + 1):
            lines_read += 1
            if reader.line_num > lines_read and _holds_a_row(cells, separator):
                raise InputError(f"{path}, row {number} {_UNCLOSED}")
            lines_read = reader.line_num
            if len(cells) != width:
                if "".join(cells[width:]).strip():
                    cause = f"has {len(cells)} values, but the header has {width}"
                    raise InputError(f"{path}, row {number} {cause}")
                cells = (cells + [""] * width)[:width]
            if cells[0].strip() or "".join(cells).strip():
                yield number, *cells
    except csv.Error as error:  # a value of over 128 kB
        raise InputError(f"{path}, row {number + 1} {_UNCLOSED}") from error


def _holds_a_row(cells: list[str], separator: str) -> bool:
    """Whether a quoted value of several lines has taken in a line of this table's numbers."""
    lines = (text for cell in cells for text in cell.splitlines()[1:])
    return any(sum(map(bool, map(_DIGITS.fullmatch, x.split(separator)))) >= 2 for x in lines)
