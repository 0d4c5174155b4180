"""Selects few victims among many pilots without opening a source for each."""

from collections.abc import Callable, Iterable

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.planning.claims import Source
from nodelease.scheduler.planning.victims import Victims, VictimSearch

EXTRA_PILOT_COUNT = 16  # Beyond one for each victim.


def select_victims(
    search: VictimSearch, count: int, pilots: dict[str, Pilot], get_source: Callable[[Pilot], Source | None]
) -> Victims:
    """Set the sources of `search` and run it.

    Without a grace it first tries the pilots with the cheapest nodes. That result stands if none of its
    victims costs more than the cheapest node of any other pilot.
    """

    def search_pilots(some_pilots: Iterable[Pilot]) -> Victims:
        search.sources = list(filter(None, map(get_source, some_pilots)))
        return search.select_victims(count)

    now_s, listed_count = search.now_s, count + EXTRA_PILOT_COUNT
    if max(search.earliest_time_s, search.latest_time_s) <= now_s and 2 * listed_count < len(pilots):
        min_costs = sorted(
            (entries[0][0] + busy_slots * now_s, owner)
            for owner, cost_lists in search.availability.cost_lists.items()
            for busy_slots, entries in cost_lists.items()
            if entries
        )
        if len(min_costs) > listed_count:
            owners = dict.fromkeys(owner for _, owner in min_costs[:listed_count])
            victims = search_pilots(pilots[owner.removeprefix("pilot:")] for owner in owners)
            if len(victims.kill_times_s) == count and victims.max_cost_slot_s <= min_costs[listed_count][0]:
                return victims
    return search_pilots(pilots.values())
