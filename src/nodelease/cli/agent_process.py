"""Runs `nodelease agent run` in a process that never loads the command-line parser.

An agent would keep the parser's 2 MB, and each grant's fork would copy their page tables. So a child parses
the arguments, and prints any help or error. See journal/agent-memory.md.
"""

import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec

from nodelease.agent.main import AgentOptions, run_agent
from nodelease.config import load_site_config
from nodelease.protocol.errors import NodeleaseError


def run_agent_process() -> NoReturn:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # An inherited SIG_IGN would discard the exit code.
    reader, writer = os.pipe()

    def send_options(config_path: Path, options: AgentOptions) -> int:
        with open(writer, "wb") as pipe:
            pipe.write(msgspec.msgpack.encode((config_path, options), enc_hook=os.fsencode))
        return 0

    if (pid := os.fork()) == 0:
        _run_command_line(send_options)
    os.close(writer)
    with open(reader, "rb") as pipe:
        data = pipe.read()
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    if not data:
        sys.exit(exit_code)
    config_path, options = msgspec.msgpack.decode(
        data, type=tuple[Path, AgentOptions], dec_hook=lambda _, path: Path(os.fsdecode(path))
    )
    try:
        sys.exit(run_agent(load_site_config(config_path), options, config_path))
    except (NodeleaseError, OSError) as error:
        agent_error = error

    def raise_error(*_: object) -> int:
        raise agent_error

    _run_command_line(raise_error)  # It reports the error in the terms of the options.


def _run_command_line(start_agent: Callable[[Path, AgentOptions], int]) -> NoReturn:
    from nodelease.cli.agent import START_AGENT
    from nodelease.cli.main import main

    START_AGENT.set(start_agent)
    main()
