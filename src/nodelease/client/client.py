"""The blocking form of the SDK.

Over a `BlockingTransport` the SDK's coroutines never suspend, so they run to their end without an event loop.
"""

import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Concatenate, ParamSpec, Self, TypeVar

from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.client.methods import Methods
from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, PathLike
from nodelease.protocol.coroutines import run_synchronously

P = ParamSpec("P")
ResultT = TypeVar("ResultT")


def _create_method(
    method: Callable[Concatenate[Methods, P], Awaitable[ResultT]],
) -> Callable[Concatenate["Client", P], ResultT]:
    @functools.wraps(method)
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> ResultT:
        return run_synchronously(method(client._methods, *args, **kwargs))

    return call_method


def _create_iterator(
    method: Callable[Concatenate[Methods, P], AsyncIterator[ResultT]],
) -> Callable[Concatenate["Client", P], Iterator[ResultT]]:
    @functools.wraps(method)
    def iterate_items(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[ResultT]:
        items = method(client._methods, *args, **kwargs)
        while True:
            try:
                yield run_synchronously(anext(items))
            except StopAsyncIteration:
                return

    return iterate_items


class Client:
    """A connection to one cluster, safe to share between threads.

    `config_path` defaults to `NODELEASE_CONFIG`, then to the default local cluster. A call is retried across
    failovers for `timeout_s` (default: that of the configuration), and then raises `UnavailableError`.
    """

    def __init__(self, config_path: PathLike | None = None, *, timeout_s: DurationLike | None = None) -> None:
        config = load_client_config(config_path)
        self._methods = Methods(Session(config, BlockingTransport(config), timeout_s))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    close = _create_method(Methods.close)

    get_status = _create_method(Methods.get_status)
    get_overview = _create_method(Methods.get_overview)
    get_node = _create_method(Methods.get_node)
    list_nodes = _create_method(Methods.list_nodes)
    drain_nodes = _create_method(Methods.drain_nodes)
    resume_nodes = _create_method(Methods.resume_nodes)
    remove_nodes = _create_method(Methods.remove_nodes)
    create_maintenance = _create_method(Methods.create_maintenance)
    list_maintenance = _create_method(Methods.list_maintenance)
    delete_maintenance = _create_method(Methods.delete_maintenance)
    sync_pool = _create_method(Methods.sync_pool)
    list_loans = _create_method(Methods.list_loans)
    list_events = _create_method(Methods.list_events)
    get_node_history = _create_method(Methods.get_node_history)
    get_usage = _create_method(Methods.get_usage)
    list_charged_allocations = _create_method(Methods.list_charged_allocations)
    set_account = _create_method(Methods.set_account)
    list_accounts = _create_method(Methods.list_accounts)
    delete_account = _create_method(Methods.delete_account)
    create_token = _create_method(Methods.create_token)
    list_tokens = _create_method(Methods.list_tokens)
    revoke_token = _create_method(Methods.revoke_token)
    revoke_certificates = _create_method(Methods.revoke_certificates)
    list_certificate_revocations = _create_method(Methods.list_certificate_revocations)

    start_pilot = _create_method(Methods.start_pilot)
    get_pilot = _create_method(Methods.get_pilot)
    list_pilots = _create_method(Methods.list_pilots)
    wait_for_pilot = _create_method(Methods.wait_for_pilot)
    wait_for_pilot_end = _create_method(Methods.wait_for_pilot_end)
    resize_pilot = _create_method(Methods.resize_pilot)
    start_urgent_pilot = _create_method(Methods.start_urgent_pilot)
    resize_urgent_pilot = _create_method(Methods.resize_urgent_pilot)
    stop_pilot = _create_method(Methods.stop_pilot)
    delete_pilot = _create_method(Methods.delete_pilot)

    submit_tasks = _create_method(Methods.submit_tasks)
    publish_results = _create_method(Methods.publish_results)
    find_task_keys = _create_method(Methods.find_task_keys)
    renew_submission_lease = _create_method(Methods.renew_submission_lease)
    list_submission_leases = _create_method(Methods.list_submission_leases)
    resubmit_failed_tasks = _create_method(Methods.resubmit_failed_tasks)
    iterate_tasks = _create_iterator(Methods.iterate_tasks)
    list_tasks = _create_method(Methods.list_tasks)
    get_task = _create_method(Methods.get_task)
    get_task_summary = _create_method(Methods.get_task_summary)
    read_task_results = _create_method(Methods.read_task_results)
    iterate_task_results = _create_iterator(Methods.iterate_task_results)
    wait_for_tasks = _create_method(Methods.wait_for_tasks)
    cancel_tasks = _create_method(Methods.cancel_tasks)
    purge_tasks = _create_method(Methods.purge_tasks)
    delete_stdout_files = _create_method(Methods.delete_stdout_files)
    read_task_logs = _create_method(Methods.read_task_logs)

    start_workers = _create_method(Methods.start_workers)
    report_workers = _create_method(Methods.report_workers)
    get_workers = _create_method(Methods.get_workers)
    stop_workers = _create_method(Methods.stop_workers)

    request_urgent = _create_method(Methods.request_urgent)
    estimate_urgent = _create_method(Methods.estimate_urgent)
    get_urgent = _create_method(Methods.get_urgent)
    list_urgent = _create_method(Methods.list_urgent)
    wait_for_urgent = _create_method(Methods.wait_for_urgent)
    release_urgent = _create_method(Methods.release_urgent)
    extend_urgent = _create_method(Methods.extend_urgent)
    read_urgent_logs = _create_method(Methods.read_urgent_logs)
    read_urgent_log_chunks = _create_method(Methods.read_urgent_log_chunks)
    submit_job = _create_method(Methods.submit_job)
    get_job = _create_method(Methods.get_job)
    list_jobs = _create_method(Methods.list_jobs)
    wait_for_job = _create_method(Methods.wait_for_job)
    cancel_job = _create_method(Methods.cancel_job)
    read_job_logs = _create_method(Methods.read_job_logs)
    read_job_log_chunks = _create_method(Methods.read_job_log_chunks)
    create_reservation = _create_method(Methods.create_reservation)
    list_reservations = _create_method(Methods.list_reservations)
    delete_reservation = _create_method(Methods.delete_reservation)

    get_urgent_access = _create_method(Methods.get_urgent_access)
    get_job_access = _create_method(Methods.get_job_access)
    run_step = _create_method(Methods.run_step)


class QueueClient(Client):
    """For a caller that keeps task ids: a pilot's name always means the queue that has answered first."""

    def __init__(self, config_path: PathLike | None = None) -> None:
        super().__init__(config_path)
        self.queue_ids: dict[str, str] = {}  # By pilot.
        self._methods._session.queue_ids = self.queue_ids
