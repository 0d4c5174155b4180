"""One task for each line of a text file or each row of a CSV file, from a task with placeholders."""

import csv
import difflib
import itertools
import os
import re
from collections.abc import Callable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from nodelease.client.specs import PathLike
from nodelease.client.task_file import iterate_lines
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tasks import TaskSpec

_ESCAPE = re.compile(r"\{(\{[^{}]*\})\}")
_LINE_BRACES = re.compile(_ESCAPE.pattern + r"|\{\}")  # (escaped text, or None for the placeholder)
_PARALLEL_PLACEHOLDER = re.compile(r"\{(\.|/|//|/\.|#)\}")  # Those of GNU parallel.
_BRACES = re.compile(r"\{\{([^{}]+)\}\}|\{([^{}]+)\}")  # (escaped text, text)
# Text in braces that is meant as a column, unlike JSON, an awk program or a regular expression's count.
_COLUMN_LIKE = re.compile(r"(?=.*[^\W\d])[\w .()\[\]/%°+#^*-]+")
_IDENTIFIER_LIKE = re.compile(r"[^\W\d][\w .-]*")
_INTERPRETER = re.compile(r"(ba|da|k|z|t?c)?sh|python[\d.]*")
_DELIMITERS = ",;\t"
_DELIMITER_LINE = re.compile(r'"?sep=."?\s*')  # Excel's, above the header.
_LOCALIZED_NUMBER = re.compile(
    r"""
    [-+]? (\d[\d.]*)? ,\d+ ([eE][-+]?\d+)? \s*%?        # A decimal comma.
    | [-+]? \d{1,3} ([,\s'\u2019]\d{3})+ ([.,]\d+)?     # Thousands separators.
    | (?! (([01]?\d?\d|2[0-4]\d|25[0-5]) (\.|$)){4} $)  # Points as such, except in an IP address.
      [-+]? [1-9]\d{0,2} (\.\d{3}){2,}
    | \u2212\d[\d.,]* ([eE][-+\u2212]?\d+)? | \(\d+[.,][\d.,]+\) | \d[\d.,]*-  # A sign unknown to strtod.
    """,
    re.VERBOSE,
)


def expand_lines(path: PathLike, template: TaskSpec) -> Iterator[tuple[int, TaskSpec]]:
    """Yield each task with its line number. `{}` is a line without its surrounding whitespace."""
    _reject_script_placeholders(template.command, lambda text: _split_line_text(text)[1::2], "{}")
    texts = _list_texts(template)
    for text in texts:
        if match := _PARALLEL_PLACEHOLDER.search(_ESCAPE.sub(" ", text)):
            raise InvalidInputError(f"{match[0]} in {text!r} is not a placeholder; only {{}} is replaced")
    parts = {text: _split_line_text(text) for text in texts if "{" in text}
    if all(len(each) == 1 for each in parts.values()):
        raise InvalidInputError(f"command={list(template.command)} has no placeholder {{}}")
    for line_number, line in enumerate(iterate_lines(path), start=1):
        if value := line.strip():
            yield line_number, _fill_template(template, parts, {"": value})


def _split_line_text(text: str) -> list[str]:
    """Return the literal parts of `text`, with "" for each placeholder between them."""
    parts = [""]
    for piece in _LINE_BRACES.split(text):
        if piece is None:
            parts += ["", ""]
        else:
            parts[-1] += piece
    return parts


def expand_rows(path: PathLike, template: TaskSpec) -> Iterator[tuple[int, TaskSpec]]:
    """Yield each task with its line number. `{NAME}` is the value in the header's column NAME."""
    lines = iterate_lines(path)
    for header_number, header_line in enumerate(lines, start=1):  # noqa: B007
        if header_line.strip() and not _DELIMITER_LINE.fullmatch(header_line):
            break
    delimiter = _select_delimiter(header_line, template)
    reader = csv.reader(
        itertools.chain([header_line], lines), delimiter=delimiter, skipinitialspace=True, strict=True
    )
    header: list[str] = []
    line_number, task_count = header_number, 0
    while True:
        try:
            if (row := next(reader, None)) is None:
                break
            values = [value.strip() for value in row]
            if any(values) and not header:
                header = list(map(_normalize_name, values))
                parts = _split_texts(template, values)
                names = sorted({name for each in parts.values() for name in each[1::2]})
            elif any(values):
                task_count += 1
                yield line_number, _fill_template(template, parts, _parse_row(values, header, names))
        except (csv.Error, ValueError) as error:
            raise InvalidInputError(f"{path}, line {line_number}: {error}") from None
        line_number = header_number + reader.line_num
    if not task_count:
        raise InvalidInputError(f"the task file {path} has no row below its header")


def _normalize_name(name: str) -> str:
    return " ".join(name.casefold().split())


def _select_delimiter(header_line: str, template: TaskSpec) -> str:
    """Return the delimiter under which most placeholders are columns, and of those the most frequent one."""
    names = {_normalize_name(text) for each in _list_texts(template) for _, text in _BRACES.findall(each)}

    def rank_delimiter(delimiter: str) -> tuple[int, int]:
        try:
            columns = next(csv.reader([header_line], delimiter=delimiter, skipinitialspace=True))
        except csv.Error:
            return (0, 0)
        return (len(names.intersection(map(_normalize_name, columns)) - {""}), len(columns))

    return max(_DELIMITERS, key=rank_delimiter)


def _split_texts(template: TaskSpec, columns: list[str]) -> dict[str, list[str]]:
    """Return each text of `template` with braces as literal parts that alternate with column names."""
    scripts = _list_scripts(template.command)
    parts = {
        text: _split_text(text, columns, is_script=text in scripts)
        for text in _list_texts(template)
        if "{" in text
    }
    _reject_script_placeholders(template.command, lambda text: parts.get(text, [""])[1::2], "{COLUMN}")
    if all(len(each) == 1 for each in parts.values()):
        raise ValueError(f"command={list(template.command)} has no placeholder for the columns {columns}")
    return parts


def _split_text(text: str, columns: list[str], *, is_script: bool) -> list[str]:
    header, parts, position = list(map(_normalize_name, columns)), [""], 0
    for match in _BRACES.finditer(text):
        parts[-1] += text[position : match.start()]
        position, name = match.end(), _normalize_name(match[1] or match[2])
        is_variable = parts[-1].endswith("$") and (is_script or name not in header)
        if match[1] is not None:
            if name in header and parts[-1].endswith("{") and text.startswith("}", position):
                raise ValueError(
                    f"{{{match[0]}}} in {text!r} is ambiguous: it is literal text, or the value of the "
                    f"column {name!r} in braces; write such a command in a JSON task file"
                )
            parts[-1] += match[0][1:-1]
        elif is_variable or not _is_placeholder(name, header, is_script=is_script):
            parts[-1] += match[0]
        elif parts[-1].endswith("$"):
            raise ValueError(f"{text!r} has a $ before the placeholder {match[0]}; no shell expands it")
        elif (count := header.count(name)) != 1:
            raise ValueError(
                f"the header {columns} has {count} columns named {name!r}, expected 1; the first row must "
                f"name the columns, separated by commas, semicolons or tabs, and {{{match[0]}}} is the "
                f"literal text {match[0]}"
            )
        else:
            parts += [name, ""]
    parts[-1] += text[position:]
    return parts


def _is_placeholder(name: str, header: list[str], *, is_script: bool) -> bool:
    """Return whether `name` is a column, or more likely a misspelled column than literal text."""
    if name and name in header:
        return True
    if is_script:
        return _IDENTIFIER_LIKE.fullmatch(name) is not None
    is_formatted = re.split("[:!]", name)[0] in filter(None, header)  # As in `{energy:.1f}`.
    is_similar = '"' not in name and bool(difflib.get_close_matches(name, header, 1, 0.8))
    return is_formatted or is_similar or _COLUMN_LIKE.fullmatch(name) is not None


def _parse_row(values: list[str], header: list[str], names: list[str]) -> dict[str, str]:
    if len(values) != len(header):
        raise ValueError(f"the row {values} has {len(values)} fields, and the header has {len(header)}")
    if _normalize_name(values[0]) == header[0] and list(map(_normalize_name, values)) == header:
        raise ValueError(f"the row {values} repeats the header; delete it")
    fields = dict(zip(header, values, strict=True))
    for name in names:
        if not fields[name]:
            raise ValueError(f"the column {name!r} is empty in the row {values}")
        if _LOCALIZED_NUMBER.fullmatch(fields[name]):
            raise ValueError(
                f"the column {name!r} has {fields[name]!r}, which most programs misread; write numbers like "
                "-1234.5, or pass such text in a JSON task file"
            )
    return fields


def _list_texts(template: TaskSpec) -> list[str]:
    """Return the values that may have placeholders."""
    texts = (*template.command, *template.environment.values(), template.working_directory, template.name)
    return list(filter(None, texts))


def _list_scripts(command: Sequence[str]) -> list[str]:
    """Return the arguments that a shell or Python runs as code."""
    scripts = []
    for index, argument in enumerate(command):
        if _INTERPRETER.fullmatch(name := os.path.basename(argument)):
            find_script = _find_python_script if name.startswith("python") else _find_shell_script
            scripts.append(find_script(iter(command[index + 1 :])))
    return list(filter(None, scripts))


def _find_shell_script(arguments: Iterator[str]) -> str:
    """Return the first operand if the options before it include `c`."""
    has_script = False
    for argument in arguments:
        if argument in ("-", "--"):
            return next(arguments, "") if has_script else ""
        if re.fullmatch("[-+][A-Za-z0-9]+", argument):
            has_script |= "c" in argument
            for _ in range(argument.lower().count("o")):  # As in `-o pipefail`.
                next(arguments, "")
        elif argument in ("--rcfile", "--init-file", "--emulate"):
            next(arguments, "")
        elif not re.fullmatch(r"--[\w-]+", argument):
            return argument if has_script else ""
    return ""


def _find_python_script(arguments: Iterator[str]) -> str:
    """Return the value of `-c`, unless a file or a module has ended the interpreter's options before it."""
    for argument in arguments:
        if match := re.fullmatch("-[^-cmWX]*([cmWX])(.*)", argument, re.DOTALL):
            value = match[2] or next(arguments, "")
            if match[1] in "cm":
                return value if match[1] == "c" else ""
        elif argument == "--check-hash-based-pycs":
            next(arguments, "")
        elif argument in ("-", "--") or not argument.startswith("-"):
            break
    return ""


def _reject_script_placeholders(
    command: Sequence[str], find_placeholders: Callable[[str], list[str]], example: str
) -> None:
    for script in _list_scripts(command):
        # A script that is only the placeholder states that the values are scripts.
        if find_placeholders(script) and not re.fullmatch(r"\{[^{}]*\}", script):
            raise InvalidInputError(
                f"the script {script!r} has a placeholder, whose value would run as code; pass it as an "
                f"argument, as in: sh -c 'echo \"$1\"' sh {example}"
            )


def _fill_template(template: TaskSpec, parts: Mapping[str, list[str]], fields: Mapping[str, str]) -> TaskSpec:
    """`parts` has the texts with placeholders, as literal parts that alternate with keys of `fields`."""
    texts = {
        text: "".join([fields[part] if index % 2 else part for index, part in enumerate(each)])
        for text, each in parts.items()
    }
    return replace(
        template,
        command=tuple(map(texts.get, template.command, template.command)),
        environment={name: texts.get(value, value) for name, value in template.environment.items()},
        working_directory=texts.get(template.working_directory or "", template.working_directory),
        name=texts.get(template.name or "", template.name),
    )
