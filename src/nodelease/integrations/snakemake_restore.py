"""Replaces `python -m snakemake` for a job with `update()` outputs, so that a restore covers journals."""

import importlib
import os
from pathlib import Path
from typing import Any

from nodelease.integrations.snakemake_updates import UpdatedOutput


def main() -> None:
    cli, persistence = map(importlib.import_module, ("snakemake.cli", "snakemake.persistence"))
    for value in vars(persistence).values():  # It is no public interface, and its class varies by release.
        if isinstance(value, type) and "restore_output" in vars(value):
            _wrap_restore(value)
    cli.main()


def _wrap_restore(persistence_class: Any) -> None:
    restore_backup = persistence_class.restore_output

    def restore_output(self: Any, path: Path) -> Any:
        UpdatedOutput(os.getcwd(), str(path)).delete_new_journals()
        return restore_backup(self, path)

    persistence_class.restore_output = restore_output


if __name__ == "__main__":
    main()
