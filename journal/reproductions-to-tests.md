# Reproduction scripts became tests

## Problem

Release 0.5.0 had 487 reproduction scripts. Each started its own cluster, many ordered their steps by sleeps, and CI ran
them all. So CI took 35 to 40 minutes, and often failed because of the host's load.

## Decision

A script is replaced by a test beside those of its subject, on virtual time, on one agent or on a shared cluster. It is
deleted only once its replacement was seen to fail under the script's fault. A script stays, unchanged and in the release
suite, if it proves what no untimed test can.

| Option | Result |
| --- | --- |
| Keep every script, and move all to the release suite | Not built: CI would have no test for most fixed losses |
| Replace every script | Tried for 282. The tests detect the faults, but 34 of those scripts had also checked a real deadline, or the path through several daemons |
| Replace every script, and keep those too | Chosen. [marks.txt](../tests/reproductions/marks.txt) has their suites |

## Method and counts

For each script, a mutation of the source brought its fault back, and the replacement had to fail under it. The script ran
under the same mutation, to show that the mutation was its fault and no other. Beside these 282, about 130 scripts went with
the redesigns of their mechanisms, and the entries of those redesigns cover them.

| The script under the mutation | Scripts |
| --- | --- |
| Reported its fault | 258 |
| Passed | 10 |
| Had no verdict | 4 |
| Was not run | 7 |
| Needed none: an open bug, which is now a strict expected failure | 3 |

A separate review then did the following checks.

## Fixes drawn at random

The draw is `random.Random(20270110).sample(names, 40)`, over the 573 sorted file names in `journal/bugs` at c6ec67e0. Each fix
was undone on main, by hand where its commit no longer reverts. Then the nearest test files ran with `--suite ci`, and not the
whole suite. Every test below passes without the revert. Because one of the first ten was missed, ten more followed.

**On the first attempt, CI detected 9 of the first 10 fixes, and all of the next 10.**

| Draw | Entry | Fix | Failing test, or the reason for a skip |
| --- | --- | --- | --- |
| 1 | `loan-test-replaces-agent-before-its-exit` | | Skipped: a fix of a test |
| 2 | `refusal-arrives-after-deadline` | 546d99e5 | `test_request_that_waits_for_a_job_leaves_time_for_its_refusal`: 4.25 s instead of 3.5 s |
| 3 | `logs-of-silent-timed-out-job-fail` | 37ef1763 | `test_log_of_a_silent_rank_is_empty[timed_out]` |
| 4 | `extension-lost-in-keeper-pause` | 0a64e7c8 | `test_extension_is_confirmed_only_once_the_keeper_has_applied_it` |
| 5 | `second-restore-keeps-undone-result` | | Skipped: [results are written once](write-once-results.md), and ceea5188 deleted the code that moved them |
| 6 | `step-exit-code-of-later-rank` | cf310210 | **Missed:** 40 tests of worlds and failed steps passed |
| 7 | `dask-task-with-process-pool-hangs` | d3db7462 | `test_forked_child_of_a_dask_task_can_be_terminated` |
| 8 | `dask-cluster-loses-zarr-chunks` | | Skipped: 2564481a deleted the check, with the new rule for [private directories](private-directories.md) |
| 9 | `idle-local-sockets-delay-steps` | e43043de | `test_idle_local_connections_delay_no_step` |
| 10 | `dashboard-the-available-nodes-ignore-later-requests` | 03b3aed5 | `test_status_names_the_nodes_of_later_requests`, and a test in the browser |
| 11 | `late-walltime-end-kills-tasks-for-refusal` | 515eb460 | `test_no_task_is_killed_for_a_walltime_that_ends_too_late_for_the_hooks` |
| 12 | `failed-world-does-not-wait-for-logs` | 0b099a60 | `test_failed_run_waits_for_a_log_without_holding_its_node` |
| 13 | `dashboard-the-table-marks-the-wrong-rank` | 03b3aed5 | `test_ranks_are_numbered_as_in_the_reason_and_free_nodes_have_no_return` |
| 14 | `restart-hides-former-user-from-hooks` | b697ee77 | `test_hooks_get_the_former_owner_once_after_a_restart` |
| 15 | `same-label-jobs-stop-every-leader` | 5f70ef41 | `test_same_label_jobs_that_wait_for_reservations_do_not_each_shift_them`: 157,000 calls for each job, against a limit of 2,000 |
| 16 | `pilot-delete-drops-queued-tasks` | cc61768a | `test_deletion_decides_by_the_counts_under_its_seal` |
| 17 | `background-loop-delays-finished-task` | | Skipped: it records an open bug |
| 18 | `warning-kills-gzip-that-feeds-a-program` | 2d1dee71 | `test_reader_without_a_handler_does_not_finish_on_a_truncated_input`. A signal mask has replaced the fix's list of names, so that was undone |
| 19 | `restore-from-survivor-drops-logged-writes` | dfb84860 | `test_restore_from_a_killed_member_includes_the_end_of_its_log`: 7 keys are missing |
| 20 | `former-success-unpublished-without-mount` | cbf48bdd | `test_unpublished_success_of_version_3_is_published_once_the_mount_is_present` |
| 21 | `rank-count-differs-under-mpirun` | 0f2b0796 | `test_ranks_of_mpirun_get_the_rank_count_of_the_run_on_every_node` |
| 22 | `new-store-shows-former-events` | 93aa682a | `test_new_store_lists_no_archived_event_of_the_former_one` |
| 23 | `queue-entry-cuts-notice` | 7ceaf10f | `test_job_is_backfilled_only_if_its_victims_get_their_notice` |
| 24 | `local-up-deletes-user-directories` | fad7ad07 | `test_files_that_follow_a_failed_first_start_are_never_deleted` |

- **The miss.** The fix added a method and changed its one caller. The test and its mutation covered only the method, so
  the caller could go back to its former expression. `test_only_the_rank_of_the_cause_gives_the_exit_code` now checks the
  message that the caller sends, and fails under the revert. A mutation should undo the fixing commit, and not the code that
  the test is known to call.
- **Half a miss.** Fix 2 has three parts, and no test was found for one: a poll skips the quorum's read.
  `test_only_the_first_call_of_a_request_waits_for_the_quorum` is new.
- **Two runs were repeated.** The first of 19 failed because another process had taken etcd's port, which proves nothing.
  The first of 24 passed, but another run had removed the revert from its copy of the source.
- **Not a blind draw for 15.** Its test passed with the fix reverted until the conversion corrected it.

A rate of 19 in 20 has a 95% interval of 75% to 99.9%, so a few dozen of the other fixes may have a gap like that of 6.

### A second draw, from commits

The draw is `random.Random(35).sample(commits, 60)`, over the 852 sorted hashes of the commits up to c6c0cd6b that touch `src/`. The
first ten whose message describes a loss or a wrong answer were chosen, before any of their changes or tests was read. Each part of a
fix was undone by hand on c6c0cd6b, and the nearest test files ran with `--suite ci`. The tests below pass without the revert.

**On the first attempt, CI detected 9 of the 10.**

| Draw | Fix | Undone | Failing test |
| --- | --- | --- | --- |
| 1 | b0fc1acd | The renewal of a released node's lease | **Missed:** the 32 tests of `pilot/test_worker_pool.py` passed |
| 3 | eea95cb1 | The count of an attempt on a lost node | `test_attempt_count_is_an_upper_bound_after_the_loss_of_a_pilot_and_a_node` |
| 7 | 2dd510d9 | SIGCONT before the kernel timer | `test_paused_init_is_resumed_before_the_lease_ends` |
| 9 | 8dee8284 | The lower `SLURM_NTASKS`; counts that are ranges | `test_script_on_fewer_nodes_gets_a_lower_task_count`; `test_requirements_of_a_held_job` |
| 10 | 4f360b70 | The kill of a busy supervisor; the keeper's wait for a starved one; a stopping agent's proof | `test_tasks_of_a_busy_init_are_killed_and_those_of_a_starved_one_are_stopped`; `test_init_that_uses_cpu_time_is_not_killed_as_idle`; `test_request_is_not_committed_to_a_stopping_agent` |
| 11 | b5ae0c39 | A cancellation in a notice; a long notice in full; the refusal of a longer one | `test_cancellation_kills_a_task_in_its_notice_period`; `test_grants_carry_the_notice_before_their_end`; `test_notice_beyond_the_walltime_is_rejected` |
| 15 | f796269c | The witness in a hello; the refusal after an outage of unknown duration | `test_wrong_wall_clock_changes_no_duration`; `test_open_request_is_refused_after_an_outage_of_unverified_duration` |
| 19 | f8e478f7 | The rule of 4577830b, which has replaced the wait of a restored request | `test_queued_job_of_a_backup_runs_again_only_if_it_is_resubmitted` |
| 21 | be27df6b | The submitted index of an argument | `test_index_of_an_oversized_argument_excludes_the_wrapper_of_a_result_directory` |
| 22 | 1a12445e | The tag of a step's rank | `test_step_waits_for_a_reader_in_another_process_group_and_keeps_its_daemons[setsid]` |

- **The miss.** The fix has a test, but lease permits came later, and one kept the test's node alive without the fix. That node now
  reaches no permit, and `test_worker_on_a_released_node_is_cancelled_without_the_scheduler` fails under the revert: `lost` instead of
  `cancelled`. The fault simulator, which had found the bug in 3 of 10,000 seeds, was not run under the revert.
- **Not undone,** because their code is gone: the rules for output filters in 10, the withdrawn warning in 11, and the retry of result
  directories in 19.

## Scripts that passed under their mutation

Such a script no longer proved its fix, for example because a later guard hides the fault. For nine of them, and for two
other doubtful cases, the replacement was read against the script and run again under a mutation of main.

| Script | The replacement fails with | Added |
| --- | --- | --- |
| `job_loses_reservation` | The later job runs, and the first waits | |
| `pilot_accepts_unusable_nodes` | The pilot gets nodes without a GPU. A second test covers the pilot's side | |
| `dry_run_feasible_after_failover` | Feasible with 0 nodes | A test of the fix's other half, the wait for the first reports |
| `open_step_turns_success_into_timeout` | The run is still open after its command has exited | |
| `same_label_jobs_stop_every_leader` | See 15 above | The script, for its deadlines of 3 s |
| `starved_init_repeats_finished_task` | A finished task is `reclaimed` | The script, for real starvation |
| `large_label_kills_schedulers` | The label is accepted, which the script would have permitted | |
| `extend_acknowledged_but_killed` | The extension succeeds after the kill | The script, which pauses the store and not an agent |
| `stalled_agent_connection` | No task finishes | |
| `backlog_moves_minimum_onto_reserved_nodes` (no verdict) | The reserved request is refused | |
| `finished_task_repeated_in_init_pause` | A finished task is `reclaimed`, but only if neither the agent nor the keeper resumes the init | |

## Scripts that came back

They were chosen from the scripts' docstrings and the names and subjects of their replacements, so others may deserve it too.

| Why the replacement was weaker | Scripts | Suite |
| --- | --- | --- |
| It has no deadline or real load, or retries a request until one is granted | 14, such as `leader_without_clients_keeps_lead` and `slow_fsync_stalls_handoff` | `release` |
| It tests one daemon against a model of the other, for a loss or a wrong answer | 17, such as `node_loss_with_hung_log_repeats_job` and `show_says_granted_without_start` | `release` |
| It calls a security check, and would pass if nothing else did | `root_alias_runs_as_root`, `task_logs_read_foreign_file` and `pilot_delete_removes_foreign_files` | `ci` |

All 34 pass on 9ff3b716. They ran on 3 cores that other tests loaded too, and there four also had a worse run:
`busy_init_delays_kill_past_deadline` reported its fault in 1 of 5 runs, the control of `compressed_bodies_stall_leader` failed
in 1 of 2, and `revoked_token_accepted` and `same_label_jobs_stop_every_leader` each exceeded 300 s once.

## The runner

At 86421598, `ci` had 3,716 tests and `release` the other 183, and every `test_*.py` was collected. Each `check_*.py` has a
test that runs it. `tests/runner/test_runner.py` checks the runner's own rules, and was seen to fail without each.
