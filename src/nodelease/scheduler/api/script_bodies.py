"""The bodies that submit the text of a batch script, and their translation into those of a run."""

import logging
import os
from typing import Any, TypeVar

import msgspec

from nodelease.client.specs import create_spec
from nodelease.protocol.batch_scripts import translate_script
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec, Spec, UrgentSpec
from nodelease.scheduler.api.call import Call

SpecT = TypeVar("SpecT", JobSpec, UrgentSpec)

_OMITTED_FIELDS = ("command", "is_once", "is_script", "is_batch_script")
_REQUIRED_FIELDS = ("id", "deadline_s")


class ScriptBody(Spec, frozen=True, kw_only=True):
    script: str  # Its text.
    name: str = "script"
    arguments: tuple[str, ...] = ()
    working_directory: str = "/"  # From which --chdir and the script's relative paths count.
    environment: dict[str, str] = {}
    ignored_sbatch_options: tuple[str, ...] = ()


def _define_body(name: str, spec_type: type[Spec]) -> Any:
    """Each field of `spec_type` that is given overrides the script's option."""
    fields = [
        (field.name, field.type) if field.name in _REQUIRED_FIELDS else (field.name, field.type | None, None)
        for field in msgspec.structs.fields(spec_type)
        if field.name not in _OMITTED_FIELDS
    ]
    return msgspec.defstruct(name, fields, bases=(ScriptBody,), module=__name__, frozen=True, kw_only=True)


JobScript: Any = _define_body("JobScript", JobSpec)
UrgentScript: Any = _define_body("UrgentScript", UrgentSpec)


async def get_min_slot_count(call: Call, labels: str = "{}") -> int:
    """The slots of the smallest node that has `labels`, a JSON object, or 0 if no node has them."""
    try:
        return _find_min_slot_count(call, msgspec.json.decode(labels, type=dict[str, str]))
    except msgspec.DecodeError:
        raise InvalidInputError("$labels is not a JSON object of strings", labels=labels) from None


def _find_min_slot_count(call: Call, labels: dict[str, str]) -> int:
    """A node that is down counts too, so that a retry of the script has the same translation."""
    validate_labels(labels)
    (availability := call.scheduler.ledger.availability).refresh()
    kinds = availability.all_nodes.by_kind.items()
    return min((kind.slots for kind, nodes in kinds if nodes and kind.labels >= labels.items()), default=0)


def translate_body(call: Call, body: ScriptBody, spec_type: type[SpecT]) -> SpecT:
    if not os.path.isabs(body.working_directory):
        raise InvalidInputError(
            "$working_directory is not absolute", working_directory=body.working_directory
        )
    names = set(body.__struct_fields__).difference(ScriptBody.__struct_fields__)
    overrides = {name: getattr(body, name) for name in names}
    slot_count = _find_min_slot_count(call, overrides["labels"] or {})
    try:
        fields = translate_script(
            body.script.encode(),
            Command((body.name, *body.arguments), body.working_directory, body.environment),
            overrides,
            body.ignored_sbatch_options,
            is_urgent=spec_type is UrgentSpec,
            slot_count=slot_count,
        )
        return create_spec(spec_type, **fields)
    except NodeleaseError:
        raise
    except Exception as error:  # It has changed nothing, so it must not end the term.
        logging.getLogger(__name__).exception("cannot translate a script")
        raise NodeleaseError(f"the script raised {type(error).__name__}; see the server's log") from None
