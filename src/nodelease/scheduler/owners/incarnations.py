"""Pilot processes: their leases, and their placement on service hosts."""

import math
from collections import Counter

import msgspec

from nodelease.protocol.allocation import Release
from nodelease.protocol.service_host import PilotProcess, RunPilots, ServiceReport
from nodelease.scheduler.entities import Pilot, ServiceHost
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.transitions import resend_terms
from nodelease.scheduler.records import Incarnation

STARTUP_LEASE_COUNT = 6  # A running process has this many lease durations for its first renewal.
MIN_RESTART_INTERVAL_S = 1.0
HOST_SILENCE_FRACTION = 1 / 8  # Of `pilot_lease_s`. After this silence of a pilot, all hosts are probed.
HOST_PROBE_FRACTION = 0.16  # Of that silence: the timeout of one probe.
HOST_PROBE_COUNT = 2  # In the first, the other hosts' answers may only just have been in time.
HOST_AVOIDANCE_S = 600.0  # A pilot prefers other hosts for this long after it could not work on one.
DELETION_TOPIC = "deletions"  # Changes when the data of a deleted pilot may have lost its last writer.


def list_live_hosts(ledger: Ledger) -> list[ServiceHost]:
    return [
        host
        for host in ledger.service_hosts.values()
        if ledger.now_s - host.last_report_time_s < ledger.timeouts.node_timeout_s
    ]


def _get_recent_failure_time(ledger: Ledger, pilot: Pilot, host: ServiceHost) -> float:
    time_s = pilot.host_failure_times_s.get(host.name, -math.inf)
    return time_s if time_s > ledger.now_s - HOST_AVOIDANCE_S else -math.inf


def start_incarnation(ledger: Ledger, pilot: Pilot) -> None:
    """Start a process for `pilot` if it needs one and has none, on the least loaded sound service host."""
    record = pilot.record
    hosts = list_live_hosts(ledger)
    if record.incarnation is not None or not record.needs_process or not hosts:
        return
    loads = Counter(p.record.incarnation.service_host for p in ledger.pilots.values() if p.record.incarnation)
    suspect_hosts = {predecessor.service_host for predecessor in record.predecessors}
    host = min(
        hosts,
        key=lambda host: (
            host.name in suspect_hosts,
            _get_recent_failure_time(ledger, pilot, host),
            loads[host.name],
            host.name,
        ),
    )
    # Like an epoch, the number is never issued twice, also after a backup is restored.
    record.incarnation_number = (
        max(record.incarnation_number, ledger.generation_base, ledger.counters.deleted_incarnation) + 1
    )
    record.incarnation = Incarnation(record.incarnation_number, host.name, host.boot_id, ledger.now_s)
    ledger.outbox.service_hosts[host.name] = None
    resend_terms(ledger, list(pilot.nodes.values()))
    ledger.mark_pilot(pilot)
    ledger.record_event("process_started", pilot.owner, detail=f"on {host.name}")
    set_lease_timer(ledger, pilot)


def get_unobserved_time(ledger: Ledger, pilot: Pilot) -> float:
    """Return the time since which no leader has had a report of the tasks of `pilot`."""
    stored_time_s = pilot.record.unobserved_since_s
    return max(
        pilot.reported_time_s, ledger.leaderless_period_s[0] if stored_time_s is None else stored_time_s
    )


def end_incarnation(ledger: Ledger, pilot: Pilot, reason: str, *, is_dead: bool) -> None:
    """Fence the current incarnation, and start the next if the pilot needs one."""
    record = pilot.record
    incarnation, record.incarnation = record.incarnation, None
    if incarnation is None:
        return
    if not is_dead:
        record.predecessors.append(msgspec.structs.replace(incarnation, since_time_s=ledger.now_s))
    pilot.endpoint, record.unobserved_since_s = None, get_unobserved_time(ledger, pilot)
    ledger.outbox.fenced_pilots.append(PilotProcess(pilot.name, incarnation.number))
    ledger.outbox.service_hosts[incarnation.service_host] = None
    ledger.mark_pilot(pilot)
    ledger.record_event("process_ended", pilot.owner, detail=reason)
    restart_time_s = max(ledger.now_s, incarnation.since_time_s + MIN_RESTART_INTERVAL_S)
    ledger.timers.set(f"lease/{pilot.name}", restart_time_s, lambda: start_incarnation(ledger, pilot))


def replace_isolated_process(ledger: Ledger, pilot: Pilot, release: Release) -> bool:
    """Move a process that cannot reach most of its nodes although the leader can. Each host is tried once.

    Return whether to ignore `release`: a successor adopts its nodes with their tasks, or the releases of the
    other nodes may still follow. The process repeats it with each renewal.
    """
    now_s, timeout_s, incarnation = ledger.now_s, ledger.timeouts.node_timeout_s, pilot.record.incarnation
    # An entry must last until a repetition of its release arrives, or each one would be deferred.
    expired_time_s = now_s - max(timeout_s, 3 * ledger.timeouts.pilot_renewal_interval_s)
    times_s = {name: time_s for name, time_s in pilot.unreachable_times_s.items() if time_s > expired_time_s}
    for name, epoch in release.nodes.items():
        node = pilot.nodes.get(name)
        # The process has had no answer for `timeout_s`, so this report is from within that time.
        if node and node.state.epoch == epoch and node.last_report_time_s > now_s - timeout_s / 2:
            times_s.setdefault(name, now_s)
    pilot.unreachable_times_s = times_s
    if incarnation is None:
        return False
    name = incarnation.service_host
    if not any(
        host.name != name and _get_recent_failure_time(ledger, pilot, host) == -math.inf
        for host in list_live_hosts(ledger)
    ):
        return False
    if len(times_s) <= len(pilot.nodes.keys() - times_s.keys()):
        # The process probes each node once in a heartbeat interval, and reports with its next renewal.
        spread_s = ledger.timeouts.heartbeat_interval_s + 2 * ledger.timeouts.pilot_renewal_interval_s
        deferred_since_s = now_s - min(spread_s, timeout_s / 2)
        return all(times_s.get(each, -math.inf) > deferred_since_s for each in release.nodes)
    pilot.host_failure_times_s[name], pilot.unreachable_times_s = now_s, {}
    end_incarnation(ledger, pilot, f"service host {name} does not reach {len(times_s)} nodes", is_dead=False)
    return True


def set_lease_timer(ledger: Ledger, pilot: Pilot) -> None:
    _schedule_lease_check(ledger, pilot, ledger.now_s + ledger.timeouts.pilot_lease_s)
    _set_host_timer(ledger, pilot)


def _get_host_silence_s(ledger: Ledger) -> float:
    timeouts = ledger.timeouts
    return max(HOST_SILENCE_FRACTION * timeouts.pilot_lease_s, 1.25 * timeouts.pilot_renewal_interval_s)


def _set_host_timer(ledger: Ledger, pilot: Pilot) -> None:
    time_s = ledger.now_s + _get_host_silence_s(ledger)
    ledger.timers.set(f"host/{pilot.name}", time_s, lambda: _probe_hosts(ledger, pilot, HOST_PROBE_COUNT))


def _probe_hosts(ledger: Ledger, pilot: Pilot, remaining_count: int) -> None:
    """End a silent process early if its whole host is silent too, while another host answers.

    That answer shows that the leader is neither cut off nor behind with its messages.
    """
    if (incarnation := pilot.record.incarnation) is None:
        return
    name, probed_time_s = incarnation.service_host, ledger.now_s
    if not remaining_count:
        end_incarnation(ledger, pilot, f"service host {name} does not answer", is_dead=False)
        return

    def check_answers() -> None:
        names = {h.name for h in ledger.service_hosts.values() if h.last_report_time_s >= probed_time_s}
        has_renewal = any(
            other.renewed_time_s >= probed_time_s
            for other in ledger.pilots.values()
            if other.record.incarnation and other.record.incarnation.service_host == name
        )
        if not names or name in names or has_renewal:
            _set_host_timer(ledger, pilot)
        else:
            _probe_hosts(ledger, pilot, remaining_count - 1)

    ledger.outbox.service_hosts |= dict.fromkeys(ledger.service_hosts)  # Each answers with a report.
    time_s = probed_time_s + HOST_PROBE_FRACTION * _get_host_silence_s(ledger)
    ledger.timers.set(f"host/{pilot.name}", time_s, check_answers)


def _schedule_lease_check(ledger: Ledger, pilot: Pilot, time_s: float) -> None:
    ledger.timers.set(f"lease/{pilot.name}", time_s, lambda: _check_lease(ledger, pilot))


def _check_lease(ledger: Ledger, pilot: Pilot) -> None:
    incarnation, lease_s = pilot.record.incarnation, ledger.timeouts.pilot_lease_s
    if incarnation is None:
        return
    host = ledger.service_hosts.get(incarnation.service_host)
    is_starting = (
        pilot.renewed_time_s < incarnation.since_time_s
        and ledger.now_s < incarnation.since_time_s + STARTUP_LEASE_COUNT * lease_s
        and incarnation.since_time_s >= ledger.elected_time_s
        and host is not None
        and PilotProcess(pilot.name, incarnation.number) in host.running
    )
    if is_starting:
        set_lease_timer(ledger, pilot)
    elif ledger.now_s < (reconnect_time_s := _compute_reconnect_deadline(ledger, pilot)):
        _schedule_lease_check(ledger, pilot, reconnect_time_s)
    else:
        end_incarnation(ledger, pilot, f"no renewal for pilot_lease_s={lease_s}", is_dead=False)


def _compute_reconnect_deadline(ledger: Ledger, pilot: Pilot) -> float:
    """While peers still reach a new leader or await its greeting, a pilot may be queued behind them."""
    if pilot.endpoint is not None or pilot.renewed_time_s >= ledger.elected_time_s:
        return ledger.now_s
    lease_s = ledger.timeouts.pilot_lease_s
    report_time_s = min(
        ledger.liveness.first_report_time_s, ledger.elected_time_s + (STARTUP_LEASE_COUNT - 1) * lease_s
    )
    return max(report_time_s, ledger.greeted_time_s) + lease_s


def apply_service_report(ledger: Ledger, host: ServiceHost, report: ServiceReport) -> None:
    host.last_report_time_s, host.running = ledger.now_s, frozenset(report.running)
    for pilot in ledger.pilots.values():
        record = pilot.record
        current = record.incarnation
        if current is None:
            if f"lease/{pilot.name}" not in ledger.timers:
                start_incarnation(ledger, pilot)
        elif current.service_host == host.name:
            if current.boot_id != host.boot_id:
                end_incarnation(ledger, pilot, f"service host {host.name} restarted", is_dead=True)
            elif PilotProcess(pilot.name, current.number) in report.exited:
                if pilot.reported_time_s < current.since_time_s:  # It has not recovered its queue.
                    pilot.host_failure_times_s[host.name] = ledger.now_s
                end_incarnation(ledger, pilot, "the process exited", is_dead=True)
        leases = record.lease_timeouts or ledger.timeouts.lease_timeouts
        # A predecessor stops renewing node leases by itself, so it matters for a bounded time only.
        harmless_since_s = ledger.now_s - leases.outage_limit_s - leases.node_lease_s - leases.lease_margin_s
        predecessors = [
            predecessor
            for predecessor in record.predecessors
            if predecessor.since_time_s > harmless_since_s
            and (
                predecessor.service_host != host.name
                or PilotProcess(pilot.name, predecessor.number) in host.running
            )
        ]
        if predecessors != record.predecessors:
            record.predecessors = predecessors
            ledger.mark_pilot(pilot)
            if record.is_deleted:
                ledger.outbox.topics[DELETION_TOPIC] = None


def build_run_pilots(ledger: Ledger, host: ServiceHost) -> RunPilots:
    return RunPilots(
        host.boot_id,
        [
            PilotProcess(pilot.name, incarnation.number)
            for pilot in ledger.pilots.values()
            if (incarnation := pilot.record.incarnation)
            and (incarnation.service_host, incarnation.boot_id) == (host.name, host.boot_id)
        ],
    )
