"""Errors in the terms of the command line: a parameter is the option that sets it, with a typed value."""

import shlex
from collections.abc import Collection, Mapping
from typing import Any

from nodelease.cli.display import format_duration, format_time
from nodelease.protocol.errors import NodeleaseError, format_field

# Any other option is the field's name with dashes, and without `is_` or the unit `_s`.
_IRREGULAR_OPTIONS = {
    "labels": "--label",
    "signal_number": "--signal",
    "all_nodes": "--all",
    "ignored_sbatch_options": "--ignore-sbatch",
}


def format_error(error: NodeleaseError, options: Collection[str]) -> str:
    """`options` are those of the command. A parameter that none of them sets keeps its name."""

    def format_option(name: str, value: Any) -> str:
        default_option = "--" + name.removeprefix("is_").removesuffix("_s").replace("_", "-")
        option = _IRREGULAR_OPTIONS.get(name, default_option)
        if option not in options:
            return format_field(name, value)
        if value is True:
            return option
        if isinstance(value, Mapping):
            return " ".join(f"{option} {shlex.quote(f'{key}={item}')}" for key, item in value.items())
        if isinstance(value, list | tuple):
            return f"{option}={','.join(map(str, value))}"
        if name.endswith("_s") and isinstance(value, int | float):
            return f"{option}={format_duration(value)}"
        if name in ("since", "until") and isinstance(value, int | float):
            return f"{option}={format_time(value)!r}"
        return f"{option}={value!r}"

    return error.format_message(format_option)
