"""`python -m nodelease` is the `nodelease` command."""

from nodelease.cli.main import main

main()
