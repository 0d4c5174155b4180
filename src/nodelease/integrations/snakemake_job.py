"""Replaces `python -m snakemake` in a task, so that Snakemake's records allow for a reclaim."""

import importlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nodelease.integrations.snakemake_updates import UpdatedOutput


def patch_persistence() -> None:
    """It is no public interface, and its classes vary by release."""
    for value in vars(importlib.import_module("snakemake.persistence")).values():
        for name, wrap_method in (("restore_output", _wrap_restore), ("finished", _wrap_finish)):
            if isinstance(value, type) and name in vars(value):
                setattr(value, name, wrap_method(getattr(value, name)))


def _wrap_restore(restore_backup: Callable[..., Any]) -> Callable[..., Any]:
    def restore_output(self: Any, path: Path) -> Any:
        UpdatedOutput(os.getcwd(), str(path)).delete_new_journals()
        return restore_backup(self, path)

    return restore_output


def _wrap_finish(mark_complete: Callable[..., Any]) -> Callable[..., Any]:
    async def finish_job(self: Any, job: Any) -> None:
        """A job that exits with 0 after SIGTERM may have stopped early, so its outputs stay incomplete."""
        if getattr(getattr(self.dag.workflow, "scheduler", None), "_user_kill", None):
            self.started(job)
        else:
            await mark_complete(self, job)

    return finish_job


if __name__ == "__main__":
    cli = importlib.import_module("snakemake.cli")
    patch_persistence()
    cli.main()
