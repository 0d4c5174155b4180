"""Replaces `python -m snakemake` in a task, so that Snakemake's records allow for a reclaim."""

import importlib
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from nodelease.integrations.snakemake_updates import UpdatedOutput


def patch_snakemake() -> None:
    """These are no public interfaces, and the classes vary by release."""
    _defer_cache_stores()
    for value in vars(importlib.import_module("snakemake.persistence")).values():
        for name, wrap_method in (("restore_output", _wrap_restore), ("finished", _wrap_finish)):
            if isinstance(value, type) and name in vars(value):
                setattr(value, name, wrap_method(getattr(value, name)))


def _is_signalled(workflow: Any) -> bool:
    """Only the main thread is sure to have run the handler of a SIGTERM that the job's command has got."""
    return bool(getattr(getattr(workflow, "scheduler", None), "_user_kill", None))


def _defer_cache_stores() -> None:
    """Move `--cache`'s store from the job's thread to the main thread, which skips it after SIGTERM."""
    stores: dict[Any, Callable[[], Any]] = {}  # By job.

    def wrap_store(store_outputs: Callable[..., Any]) -> Callable[..., Any]:
        async def defer_store(self: Any, job: Any, *arguments: Any, **options: Any) -> None:
            stores[job] = partial(store_outputs, self, job, *arguments, **options)

        return defer_store

    for name in ("local", "storage"):
        cache_class = importlib.import_module(f"snakemake.caching.{name}").OutputFileCache
        cache_class.store = wrap_store(cache_class.store)
    job_class = importlib.import_module("snakemake.jobs").Job
    postprocess_outputs = job_class.postprocess

    async def postprocess_job(self: Any, *arguments: Any, **options: Any) -> None:
        if (store_outputs := stores.pop(self, None)) and not _is_signalled(self.dag.workflow):
            await store_outputs()
        await postprocess_outputs(self, *arguments, **options)

    job_class.postprocess = postprocess_job


def _wrap_restore(restore_backup: Callable[..., Any]) -> Callable[..., Any]:
    def restore_output(self: Any, path: Path) -> Any:
        UpdatedOutput(os.getcwd(), str(path)).delete_new_journals()
        return restore_backup(self, path)

    return restore_output


def _wrap_finish(mark_complete: Callable[..., Any]) -> Callable[..., Any]:
    async def finish_job(self: Any, job: Any) -> None:
        """A job that exits with 0 after SIGTERM may have stopped early, so its outputs stay incomplete."""
        if _is_signalled(self.dag.workflow):
            self.started(job)
        else:
            await mark_complete(self, job)

    return finish_job


if __name__ == "__main__":
    cli = importlib.import_module("snakemake.cli")
    patch_snakemake()
    cli.main()
