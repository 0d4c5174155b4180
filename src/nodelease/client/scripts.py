"""Reads a batch script for a request or a job. Only such a submission imports this module."""

import functools
import json
from collections.abc import Mapping, Sequence
from typing import Any

from nodelease.client.inheritance import Export
from nodelease.client.session import Session
from nodelease.client.specs import PathLike, create_command, resolve_directory
from nodelease.protocol.batch_scripts import MAX_SCRIPT_BYTES, UnknownNodeSizeError, translate_script
from nodelease.protocol.errors import InvalidInputError


async def read_script_fields(
    session: Session,
    command: Sequence[str],
    working_directory: PathLike | None,
    environment: Mapping[str, str] | None,
    export: Export | None,
    fields: Mapping[str, Any],
    ignored_names: Sequence[str],
    *,
    is_urgent: bool,
    deadline_s: float | None,
) -> dict[str, Any]:
    """`command` is the script's path and its arguments. The script's options complete `fields`."""
    submitted_command = create_command(command, None, environment, "ALL" if export is None else export)
    try:
        with open(path := submitted_command.argv[0], "rb") as file:
            content = file.read(MAX_SCRIPT_BYTES + 1)
    except OSError as error:
        raise InvalidInputError(f"cannot read the script {path}: {error.strerror}") from None
    translate = functools.partial(
        translate_script,
        content,
        submitted_command,
        fields,
        [ignored_names] if isinstance(ignored_names, str) else ignored_names,
        is_urgent=is_urgent,
        working_directory=None if working_directory is None else resolve_directory(working_directory),
        inherits_as_given=export is not None,
    )
    try:
        return translate()
    except UnknownNodeSizeError:
        query = {"labels": json.dumps(dict(fields.get("labels") or {}))}
    slot_count = await session.request("GET", "/v1/min-slot-count", int, query=query, deadline_s=deadline_s)
    return translate(slot_count=slot_count)
