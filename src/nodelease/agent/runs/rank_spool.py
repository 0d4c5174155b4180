"""The exits of a run's ranks in the spool, from which a restarted agent reports how its command has ended.

The supervisor overwrites a placeholder for each local rank. The records stay until the next containment
opens, because the leader stores a rank's end before it grants the node again.
"""

from msgspec.structs import replace

from nodelease.agent.effects import RANK_ATTEMPT_ID
from nodelease.agent.spool import Spool, SpoolRecord
from nodelease.protocol.attempts import AttemptId, Outcome, Output
from nodelease.protocol.node import NodeReport


class RankSpool:
    """`records` are those without a queue that an earlier agent left."""

    def __init__(self, spool: Spool, records: list[SpoolRecord]) -> None:
        self._spool = spool
        self._outcomes = {(each.outcome.epoch, each.outcome.attempt_id): each.outcome for each in records}
        self._offsets: dict[AttemptId, int] = {}
        self._saved_epoch: int | None = None
        self.former_exit = _fold_records(records)  # Of the earlier agent's command.

    def get_offset(self, attempt_id: AttemptId) -> int | None:
        return self._offsets.get(attempt_id)

    def reserve_cells(self, epoch: int, rank_count: int) -> None:
        """Without every placeholder, some exits could pass for all, so then no rank gets a cell."""
        outcomes = [Outcome(AttemptId(0, rank), epoch, "lost", None, 0.0) for rank in range(rank_count)]
        self._outcomes |= {(epoch, outcome.attempt_id): outcome for outcome in outcomes}
        if all(self._spool.add_outcome("", outcome) for outcome in outcomes):
            self._offsets = {
                each.attempt_id: self._spool.reserve_cell(epoch, each.attempt_id) for each in outcomes
            }

    def save_exit(self, report: NodeReport) -> None:
        """Replace the ranks' records by the exit in `report`, which includes their world's verdict."""
        if report.exit_code is None or (epoch := report.command_epoch) in (None, self._saved_epoch):
            return
        assert epoch is not None
        self._saved_epoch = epoch
        output = Output(error=report.output_error) if report.output_error or report.log_bytes != 0 else None
        outcome = Outcome(RANK_ATTEMPT_ID, epoch, "exited", report.exit_code, 0.0, output)
        outcome = replace(outcome, kill_reason=report.kill_reason, is_interrupted=report.is_interrupted)
        if self._spool.add_outcome("", outcome):
            self._outcomes.pop((epoch, RANK_ATTEMPT_ID), None)
            self._delete_outcomes()
        self._outcomes[epoch, RANK_ATTEMPT_ID] = outcome

    def record_log_error(self, error: str) -> None:
        """The sync of the log of `former_exit` has ended."""
        if (record := self.former_exit) is not None and error:
            self.former_exit = record._replace(outcome=replace(record.outcome, stdout=Output(error=error)))

    def complete_report(self, report: NodeReport) -> None:
        if self.former_exit is not None and report.command_epoch is None:
            outcome = self.former_exit.outcome
            report.command_epoch, report.is_started, report.exit_code = outcome.epoch, True, outcome.exit_code
            report.output_error = outcome.output_error
            if outcome.stdout is None and self.former_exit.unsaved is None:
                report.log_bytes = 0
            report.is_interrupted, report.kill_reason = outcome.is_interrupted, outcome.kill_reason

    def clear(self) -> None:
        self._delete_outcomes()
        self._offsets, self.former_exit = {}, None

    def _delete_outcomes(self) -> None:
        while self._outcomes:
            self._spool.delete_outcome(self._outcomes.popitem()[1])


def _fold_records(records: list[SpoolRecord]) -> SpoolRecord | None:
    """Return the first failed rank's record with the whole log, or None unless each rank has exited."""
    epoch = max((record.outcome.epoch for record in records), default=0)
    records = [record for record in records if record.outcome.epoch == epoch]
    if not records or any(record.outcome.kind != "exited" for record in records):
        return None
    first = min(records, key=lambda record: (not record.outcome.exit_code, record.outcome.attempt_id.attempt))
    is_interrupted = any(record.outcome.is_interrupted for record in records)
    first = first._replace(outcome=replace(first.outcome, is_interrupted=is_interrupted))
    logs = (record.unsaved for record in records if record.unsaved is not None)
    return first._replace(unsaved=max(logs, key=lambda log: log.copies[0][1], default=None))
