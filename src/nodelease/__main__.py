"""The entry point of the `nodelease` command and of `python -m nodelease`."""

import gc
import sys


def start_command() -> None:
    """Keep the garbage collector from scanning the imported modules, during their import and at the exit."""
    if sys.argv[1:3] == ["agent", "run"] and "--service" not in sys.argv:
        from nodelease.cli.agent_process import run_agent_process

        run_agent_process()
    gc.disable()
    from nodelease.cli.main import NOUNS, import_application, main

    if len(sys.argv) > 1 and sys.argv[1] in NOUNS:
        import_application(sys.argv[1])
    gc.freeze()
    gc.enable()
    main()


if __name__ == "__main__":
    start_command()
