"""Snakemake finds a plugin by the name of a top-level package."""

from nodelease.integrations.snakemake import Executor, ExecutorSettings, common_settings

__all__ = ["Executor", "ExecutorSettings", "common_settings"]
