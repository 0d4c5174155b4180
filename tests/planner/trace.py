"""Short descriptions for the trace of one seed."""

import msgspec


def describe_value(value):
    """Return a struct or a named tuple without its default fields."""
    if isinstance(value, msgspec.Struct):
        defaults = {field.name: field.default for field in msgspec.structs.fields(value)}
        fields = msgspec.structs.asdict(value)
    elif hasattr(value, "_asdict"):
        defaults, fields = value._field_defaults, value._asdict()
    else:
        return str(value)
    texts = [
        f"{name}={describe_value(field)}"
        for name, field in fields.items()
        if field not in (defaults.get(name, ""), "", {}) and name != "command"
    ]
    return f"({' '.join(texts)})"


def describe_allocation(allocation):
    if allocation is None:
        return ""
    texts = []
    for grant in sorted(allocation.nodes, key=lambda grant: grant.node):
        reclaim = "" if grant.reclaim_time_s is None else f"(reclaim at {grant.reclaim_time_s:.3f})"
        texts.append(f"{grant.node}{'(loan)' * grant.is_loan}{reclaim}")
    for offer in allocation.offers:
        end = "" if offer.return_time_s is None else f" until {offer.return_time_s:.3f}"
        texts.append(f"[{offer.kind} offer {','.join(offer.nodes)}{end}]")
    return " ".join(texts) or "no nodes"
