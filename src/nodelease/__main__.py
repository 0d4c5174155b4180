"""The entry point of the `nodelease` command and of `python -m nodelease`."""

import gc
import sys

from nodelease.deferred_imports import defer_imports
from nodelease.standard_streams import replace_closed_streams

# An urgent request waits for the imports of Typer and `http.client`, and uses none of these.
_DEFERRED_MODULE_NAMES = (
    *("calendar", "email.header", "hashlib", "ipaddress", "linecache", "ntpath", "random"),
    *("selectors", "shellingham", "subprocess", "textwrap", "token", "tokenize"),
)
_SUBMITTING_NOUNS = ("urgent", "job", "task", "pilot")  # The others include daemons.


def start_command() -> None:
    """Keep the garbage collector from scanning the imported modules, during their import and at the exit."""
    replace_closed_streams()
    if sys.argv[1:3] == ["agent", "run"] and "--service" not in sys.argv:
        # Only modules that its children never use, because their account may be unable to read them.
        with defer_imports("base64", "difflib", "ipaddress", "locale", "ntpath"):
            from nodelease.cli.agent_process import run_agent_process

        run_agent_process()
    gc.disable()
    noun = "".join(sys.argv[1:2])
    with defer_imports(*_DEFERRED_MODULE_NAMES):
        from nodelease.cli.main import NOUNS, import_application, main

        if noun in _SUBMITTING_NOUNS:
            import_application(noun)
    if noun in NOUNS:
        import_application(noun)
    gc.freeze()
    gc.enable()
    main()


if __name__ == "__main__":
    start_command()
