# A displaced request takes another user's reserved GPU nodes (open)

- **Found by** an independent test of the scheduler's fixes: a request inside the GPU reservation was then refused. 0.4.0 fails even the control run.
- **Cause.** `_admit_peer` calls `charge_outlasting_runs` for any admitted request that no longer fits, also if a higher
  priority has displaced it. A plain request on unreserved GPU nodes then counts against its user's GPU reservation.
- **Not fixed, and no fix was tried.** A run does not record which reservation it was admitted on. Removing the call would bring
  back [a bug that needs no priorities](outlasting-request-breaks-other-reservation.md).
- **Test.** `tests/reproductions/scheduler/displaced_request_takes_reserved_nodes.py`.
