"""The entry point of the step server."""

import signal

if __name__ == "__main__":
    # A notice goes to every process of the run. Unlike SIG_IGN, a handler is not inherited by the steps.
    for signal_number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
        if signal_number not in (signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL):
            signal.signal(signal_number, lambda *_: None)

    from nodelease.launch.server import run_server

    run_server()
