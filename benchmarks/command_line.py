"""What the benchmarks' command lines share: the parser, counts and exit codes."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from nodelease.protocol.errors import NodeleaseError


def create_parser(description: str) -> argparse.ArgumentParser:
    return argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def run_main(main: Callable[[], bool]) -> NoReturn:
    """Exit with 0 if `main` returns True, with 130 after Ctrl-C, and otherwise with 1."""
    try:
        sys.exit(0 if main() else 1)
    except NodeleaseError as error:
        sys.exit(f"{Path(sys.argv[0]).name}: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
