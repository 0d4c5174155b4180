"""Renames result directories for a pilot on a service host. Its argument is the user whom it becomes.

The paths come from that user, so the pilot's own privileges must never apply to them.
"""

import sys

import msgspec

from nodelease.agent.account import Account
from nodelease.protocol.errors import NodeleaseError, NotFoundError
from nodelease.protocol.publication import PublicationReply, PublicationRequest
from nodelease.result_directories import (
    list_staged_task_ids,
    publish_attempt,
    require_writable_staging_directory,
    sync_publications,
)


def handle_request(request: PublicationRequest) -> PublicationReply:
    reply = PublicationReply()
    for staging_directory, task_id, attempt, original_id in request.attempts:
        try:
            publish_attempt(staging_directory, task_id, attempt, original_id)
            reply.settled_task_ids.add(task_id)
        except NodeleaseError as error:
            if isinstance(error, NotFoundError):
                reply.missing_task_ids.add(task_id)
            reply.rename_errors[task_id] = str(error)
            reply.errors.append(str(error))
    for staging_directory in {attempt[0] for attempt in request.attempts}:
        try:
            sync_publications(staging_directory)
        except NodeleaseError as error:
            reply.settled_task_ids -= {each[1] for each in request.attempts if each[0] == staging_directory}
            reply.errors.append(str(error))
    for staging_directory in request.listed_directories:
        try:
            reply.staged_task_ids[staging_directory] = list_staged_task_ids(staging_directory)
        except NodeleaseError as error:
            reply.errors.append(str(error))
    if request.checked_directory:
        try:
            require_writable_staging_directory(request.checked_directory)
        except NodeleaseError as error:
            reply.check_error = str(error)
            reply.errors.append(str(error))
    return reply


def serve_requests(user: str) -> None:
    account = Account(user)
    account.drop_privileges()
    for line in sys.stdin.buffer:
        request = msgspec.json.decode(line, type=PublicationRequest)
        reply = PublicationReply(errors=[account.error]) if account.error else handle_request(request)
        sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
        sys.stdout.buffer.flush()
        if account.error:  # The lookup may have failed only for a moment, and the next process repeats it.
            return


if __name__ == "__main__":
    serve_requests(sys.argv[1])
