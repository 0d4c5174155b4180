"""Values that exceed one transaction of the store. Such a value continues under further keys."""

from collections.abc import Mapping

MAX_VALUE_BYTES = 7 << 20  # With its key, it stays below `redo_log.MAX_PART_BYTES`.

_PART_SEPARATOR = "\0"  # No key has it, and the parts of a key sort directly after that key.


def split_value(key: str, value: bytes) -> dict[str, bytes]:
    """Return the keys and values to put. A `value` of at most `MAX_VALUE_BYTES` is stored as it is."""
    parts = {key: value[:MAX_VALUE_BYTES]}
    for index, offset in enumerate(range(MAX_VALUE_BYTES, len(value), MAX_VALUE_BYTES)):
        parts[f"{key}{_PART_SEPARATOR}{index:04d}"] = value[offset : offset + MAX_VALUE_BYTES]
    return parts


def is_part(key: str, value: bytes) -> bool:
    """Return whether `value` may be only a part of a split value."""
    return _PART_SEPARATOR in key or len(value) == MAX_VALUE_BYTES


def join_values(parts: Mapping[str, bytes]) -> tuple[dict[str, bytes], dict[str, list[str]]]:
    """Return the whole values, and the further keys of each key whose value is split."""
    values, part_keys = dict(parts), dict[str, list[str]]()
    for part_key in sorted(key for key in parts if _PART_SEPARATOR in key):
        part_keys.setdefault(part_key.partition(_PART_SEPARATOR)[0], []).append(part_key)
    for key, keys in part_keys.items():
        values[key] = b"".join([parts[key], *map(values.pop, keys)])
    return values, part_keys
