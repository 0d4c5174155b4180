"""Blocking forms of the queue's coroutines, for queues whose storage never suspends."""

from nodelease.pilot import views
from nodelease.pilot.queue import submissions
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.tasks import Submission


def submit_tasks(queue, *specs, key="key", **conditions):
    validated = run_synchronously(validate_submission(Submission(key=key, tasks=list(specs)), queue.source))
    return run_synchronously(submissions.submit_tasks(queue, validated, submissions.Conditions(**conditions)))


def list_tasks(queue, after=0, limit=10**9, state=None):
    return run_synchronously(views.list_tasks(queue, after, limit, state))


def describe_task(queue, task_id):
    return list_tasks(queue, task_id - 1, 1).tasks[0]


def explain_task(dispatcher, task_id):
    return run_synchronously(views.explain_task(dispatcher, task_id))
