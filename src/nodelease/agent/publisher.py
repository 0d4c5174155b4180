"""The entry point of a pilot's publisher on a service host. Its argument is the user whom it becomes.

The paths come from that user, so the pilot's own privileges must never apply to them. After an upgrade in
place, a running pilot starts the new release's publisher by this module's name.
"""

import sys

from nodelease.agent.account import Account
from nodelease.results.publisher import serve_requests

if __name__ == "__main__":
    account = Account(sys.argv[1])
    account.drop_privileges()
    serve_requests(account.error)
