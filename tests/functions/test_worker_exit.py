"""A successful call that leaves threads or processes ends as a program does."""

import atexit
import fcntl
import importlib
import logging.handlers
import multiprocessing
import os
import queue
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodelease import Executor, TaskFailedError

TIMEOUT_S = 120


def test_daemon_thread_ends_with_its_call(executor):
    def start_thread():
        threading.Thread(target=time.sleep, args=(1000,), daemon=True).start()

    executor.submit(start_thread).result(TIMEOUT_S)
    assert executor.submit(threading.active_count).result(TIMEOUT_S) == 1


def test_success_waits_for_a_thread_pool(executor, tmp_path):
    def write_after_return():
        threading.main_thread().join()
        time.sleep(0.2)  # Lets an exit that does not wait come first.
        (tmp_path / "rows").write_text("row")

    def start_writers():
        threading.Thread(target=write_after_return).start()
        sys.pool = ThreadPoolExecutor(1)
        sys.pool.submit(time.sleep, 0.2)
        sys.pool.submit((tmp_path / "written").touch)

    executor.submit(start_writers).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text() == "row"
    assert (tmp_path / "written").exists()


def test_success_waits_for_non_daemon_processes(executor, tmp_path):
    def start_writer():
        context = multiprocessing.get_context("fork")
        context.Process(target=time.sleep, args=(1000,), daemon=True).start()
        context.Process(target=lambda: time.sleep(0.5) or (tmp_path / "output").touch()).start()

    executor.submit(start_writer).result(TIMEOUT_S)
    assert (tmp_path / "output").exists()


def test_atexit_handler_drains_a_daemon_thread(executor, tmp_path):
    def log_rows():
        handler = logging.FileHandler(tmp_path / "rows")
        is_exiting = threading.Event()
        handler.addFilter(lambda _: is_exiting.wait())
        (listener := logging.handlers.QueueListener(records := queue.SimpleQueue(), handler)).start()
        atexit.register(listener.stop)
        atexit.register(is_exiting.set)
        logging.root.addHandler(logging.handlers.QueueHandler(records))
        for row in range(1000):
            logging.warning("%d", row)

    executor.submit(log_rows).result(TIMEOUT_S)
    assert (tmp_path / "rows").read_text().split() == list(map(str, range(1000)))


def test_success_waits_for_the_atexit_handler_of_a_call(executor, tmp_path):
    executor.submit(lambda: bool(atexit.register((tmp_path / "summary").touch))).result(TIMEOUT_S)
    assert (tmp_path / "summary").exists()


def test_call_does_not_run_the_cleanup_that_an_import_has_registered(executor, tmp_path):
    (tmp_path / "cleanup.py").write_text("import atexit, os\natexit.register(os.remove, 'part')\n")

    def write_part():
        importlib.import_module("cleanup")
        (tmp_path / "part").touch()

    with Executor("functions", initializer=lambda: None) as new_executor:  # No other test gets its worker.
        new_executor.submit(write_part).result(TIMEOUT_S)
    assert (tmp_path / "part").exists()


@pytest.mark.xfail(raises=FileNotFoundError, reason="such a handler cannot be told from a shared cleanup")
def test_success_waits_for_the_atexit_handler_of_an_own_module(executor, tmp_path):
    (tmp_path / "row_buffer.py").write_text(
        "import atexit\n"
        "rows = []\n"
        "@atexit.register\n"
        "def write_rows():\n"
        "    with open('rows', 'a') as file:\n"
        "        file.writelines(rows)\n"
    )

    def add_row(row):
        importlib.import_module("row_buffer").rows.append(row)
        assert row != "failed"

    with Executor("functions", initializer=lambda: 1) as new_executor:  # No other test gets its worker.
        futures = [new_executor.submit(add_row, row) for row in ("a", "failed", "b")]
    assert [future.exception(TIMEOUT_S) is None for future in futures] == [True, False, True]
    assert sorted((tmp_path / "rows").read_text()) == ["a", "b"]


def test_handlers_of_libraries_and_of_the_initializer_do_not_end_the_worker(executor):
    def use_libraries():
        importlib.import_module("tempfile").TemporaryDirectory().cleanup()
        importlib.import_module("fsspec.asyn")
        atexit.unregister(atexit.register(os.getcwd))
        return os.getpid()

    with Executor("functions", initializer=lambda: atexit.register(print)) as new_executor:
        assert len({new_executor.submit(use_libraries).result(TIMEOUT_S) for _ in range(2)}) == 1


def test_thread_that_does_not_finish_fails_its_call(executor, tmp_path):
    def start_idle_writer():
        def write_rows():
            with open(tmp_path / "rows", "w") as file:
                file.writelines(iter(rows.get, None))

        importlib.import_module("nodelease.functions.worker_exit").EXIT_TIMEOUT_S = 0.2
        (rows := queue.Queue()).put("row")
        threading.Thread(target=write_rows, name="upload").start()

    with pytest.raises(TimeoutError, match=r"has returned, but its threads \['upload'\]"):
        executor.submit(start_idle_writer).result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


def test_buffer_of_a_full_pipe_reaches_the_child(executor, tmp_path):
    def fill_pipe():
        sys.child = subprocess.Popen("sleep 0.5; exec cat > rows", shell=True, stdin=subprocess.PIPE)
        pipe = sys.child.stdin
        return os.write(pipe.fileno(), bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))) + pipe.write(b"row")

    assert executor.submit(fill_pipe).result(TIMEOUT_S) == (tmp_path / "rows").stat().st_size


def test_input_of_a_child_is_an_open_file_beside_a_daemon_thread(executor):
    """The interpreter's exit does not flush what such a thread refers to."""

    def write_row():
        child = subprocess.Popen("exec cat > rows", shell=True, stdin=subprocess.PIPE)
        threading.Thread(target=lambda: (threading.Event().wait(), child), daemon=True).start()
        child.stdin.write(b"row")

    with pytest.raises(OSError, match=r"returned with \['pipe:\[\d+\]'\] open for writing"):
        executor.submit(write_row).result(TIMEOUT_S)


def test_pipe_that_stays_full_fails_only_its_call(executor):
    def fill_pipe():
        importlib.import_module("nodelease.functions.worker_exit").EXIT_TIMEOUT_S = 1
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        _, descriptor = os.pipe()
        os.write(descriptor, bytes(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ)))
        sys.row_file = open(descriptor, "w")  # noqa: SIM115
        sys.row_file.write("row")

    # On a starved host, the timeout can precede the result.
    with pytest.raises((TaskFailedError, TimeoutError), match=r"a full pipe|have not finished"):
        executor.submit(fill_pipe).result(TIMEOUT_S)
    assert executor.submit(abs, -1).result(TIMEOUT_S) == 1


@pytest.mark.parametrize("stream_name", ["stdout", "stderr"])
@pytest.mark.parametrize("is_binary", [False, True])
def test_daemon_thread_that_prints_during_the_exit_does_not_fail_the_call(executor, stream_name, is_binary):
    """The interpreter aborts if its exit needs the lock of a buffer, and a daemon thread holds it."""

    def start_printer():
        def print_rows():
            is_reported.wait()
            while True:
                is_printing.set()
                stream.write(row)

        def close_and_start_printing(descriptor, close=os.close):
            """The worker closes the descriptor of the result after its last flush."""
            close(descriptor)
            is_reported.set()
            is_printing.wait()

        stream = getattr(sys, stream_name).buffer if is_binary else getattr(sys, stream_name)
        row = bytes(2**16) if is_binary else "x" * 2**16
        is_reported, is_printing = threading.Event(), threading.Event()
        threading.Thread(target=print_rows, daemon=True).start()
        os.close = close_and_start_printing
        return "value"

    assert executor.submit(start_printer).result(TIMEOUT_S) == "value"


@pytest.mark.parametrize("is_output_open", [False, True], ids=["broken_pipe", "full_pipe"])
def test_daemon_thread_that_is_blocked_on_an_allowed_pipe_does_not_fail_the_call(executor, is_output_open):
    def find_first_match():
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        child = subprocess.Popen("grep -v x | cat", shell=True, **pipes)
        rows = (f"{index}\n" for index in range(10**9))
        threading.Thread(target=child.stdin.writelines, args=[rows], daemon=True).start()
        match = next(row for row in child.stdout if row.startswith("77"))
        poller = importlib.import_module("select").poll()
        poller.register(child.stdin)
        while poller.poll(0):  # Until the pipe is full.
            time.sleep(0.01)
        child.terminate()
        child.wait()
        sys.child = child if is_output_open else None
        return match

    with Executor("functions", allowed_open_files=["pipe:*"]) as new_executor:
        assert new_executor.submit(find_first_match).result(TIMEOUT_S) == "77\n"


@pytest.mark.parametrize("handler", [signal.SIG_IGN, signal.SIG_DFL])
def test_pipe_of_a_terminated_child_does_not_fail_the_call(executor, handler):
    def terminate_child():
        signal.signal(signal.SIGPIPE, handler)
        sys.child = subprocess.Popen(["sleep", "1000"], stdin=subprocess.PIPE)
        sys.child.stdin.write(b"row")
        sys.child.terminate()
        return sys.child.wait()

    assert executor.submit(terminate_child).result(TIMEOUT_S) == -signal.SIGTERM


def test_progress_bar_does_not_end_worker(executor):
    def show_progress():
        list(importlib.import_module("tqdm").trange(3))
        return os.getpid()

    assert len({executor.submit(show_progress).result(TIMEOUT_S) for _ in range(3)}) == 1
