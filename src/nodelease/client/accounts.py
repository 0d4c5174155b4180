"""The SDK's methods for accounts and their charges."""

from collections.abc import Iterable

from nodelease.client.cluster import REPLAY_TIMEOUT_S
from nodelease.client.session import Session
from nodelease.client.specs import create_spec
from nodelease.client.times import TimeLike, parse_time
from nodelease.protocol.accounts import Account, AccountSpec
from nodelease.protocol.history import ALLOCATION_PAGE_SIZE, ChargedAllocation
from nodelease.protocol.identifiers import validate_name


class AccountMethods:
    _session: Session

    async def set_account(
        self,
        name: str,
        *,
        members: str | Iterable[str] | None = None,
        node_hours: float | None = None,
        is_unlimited: bool = False,
        share: float | None = None,
    ) -> Account:
        """Create or change an account. None keeps a value. `members` are users and groups: "ana,@tomo"."""
        if isinstance(members, str):
            members = filter(None, map(str.strip, members.split(",")))
        spec = create_spec(
            AccountSpec,
            name=validate_name("name", name),
            members=None if members is None else list(members),
            node_hours=node_hours,
            is_unlimited=is_unlimited,
            share=share,
        )
        return await self._session.request("POST", "/v1/accounts", Account, spec, is_ordered=True)

    async def list_accounts(self) -> list[Account]:
        return await self._session.request("GET", "/v1/accounts", list[Account])

    async def delete_account(self, name: str) -> Account:
        path = f"/v1/accounts/{validate_name('name', name)}/delete"
        return await self._session.request("POST", path, Account, is_ordered=True)

    async def list_charged_allocations(
        self, *, since: TimeLike | None = None, until: TimeLike | None = None
    ) -> list[ChargedAllocation]:
        """Return one record for each pilot, request and job that has ended in the period."""
        period = {"since": parse_time("since", since), "until": parse_time("until", until)}
        allocations: list[ChargedAllocation] = []
        while True:
            page = await self._session.request(
                "GET",
                "/v1/usage/allocations",
                list[ChargedAllocation],
                query=period | {"after": allocations[-1].sequence if allocations else None},
                response_timeout_s=REPLAY_TIMEOUT_S,
            )
            allocations += page
            if len(page) < ALLOCATION_PAGE_SIZE:
                return allocations
