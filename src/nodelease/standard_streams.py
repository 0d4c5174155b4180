"""The standard streams of a program whose caller may have closed them, as with `<&-`."""

import os
import sys


def replace_closed_streams() -> None:
    """Open /dev/null for each. Otherwise the next file or socket gets its descriptor, and is used as it."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
        name, mode = (("stdin", "r"), ("stdout", "w"), ("stderr", "w"))[descriptor]
        setattr(sys, name, os.fdopen(descriptor, mode, errors="backslashreplace", closefd=False))
    os.close(descriptor)
