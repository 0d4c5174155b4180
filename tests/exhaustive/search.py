"""Two exhaustive searches: over the states of a model, and over the placements of faults in a scenario."""

import io
import math
import pickle
from collections import Counter
from typing import NamedTuple


class ViolationError(Exception):
    def __init__(self, check, detail):
        super().__init__(f"{check}: {detail}")
        self.check = check


class SearchResult(NamedTuple):
    count: int  # Of distinct states, or of executions.
    coverage: Counter  # How often the model has reached each situation that it names.
    failed_check: str | None = None
    counterexample: str = ""


def require(condition, check, detail):
    if not condition:
        raise ViolationError(check, detail)


def search_states(model, max_depth=math.inf):
    """Apply every enabled action to every reachable state. A counterexample is a shortest one.

    An action is a tuple of the name of a method of `model` and its arguments. The method may return the
    name of a situation. `model.get_key()` is equal for states with the same future.
    """
    keys, frontier, coverage = {model.get_key()}, [(pickle.dumps(model), ())], Counter()
    while frontier and len(frontier[0][1]) < max_depth:
        next_frontier = []
        for encoded_state, path in frontier:
            for action in pickle.loads(encoded_state).list_actions():
                successor = pickle.loads(encoded_state)
                try:
                    coverage[getattr(successor, action[0])(*action[1:])] += 1
                except ViolationError as error:
                    steps = "\n".join(map(str, (*path, action, error)))
                    return SearchResult(len(keys), coverage, error.check, steps)
                if (key := successor.get_key()) not in keys:
                    keys.add(key)
                    if len(path) + 1 < max_depth:
                        next_frontier.append((pickle.dumps(successor), (*path, action)))
        frontier = next_frontier
    return SearchResult(len(keys), coverage)


def encode_values(*values):
    """Return bytes that depend on `values` alone, which must have no reference cycle."""
    buffer = io.BytesIO()
    pickler = pickle.Pickler(buffer, pickle.HIGHEST_PROTOCOL)
    pickler.fast = True  # No memo.
    pickler.dump(values)
    return buffer.getvalue()


class FaultSchedule:
    """Tells one execution which fault to inject at each of its choice points."""

    def __init__(self, faults):
        self.faults = faults  # By the index of the choice point.
        self.points = []  # (description, possible faults)

    def choose_fault(self, description, possible_faults):
        self.points.append((description, possible_faults))
        return self.faults.get(len(self.points) - 1)


def search_faults(run_scenario, max_fault_count, first_faults=slice(None)):
    """Run the deterministic `run_scenario` with every placement of up to `max_fault_count` faults.

    It gets a `FaultSchedule`, and returns the names of the situations that it has reached. `first_faults`
    selects a part of the placements of the first fault, for one of several processes.
    """
    coverage, count, frontier = Counter(), 0, [{}]
    for fault_count in range(max_fault_count + 1):
        next_frontier = []
        for faults in frontier:
            schedule, count = FaultSchedule(faults), count + 1
            try:
                coverage.update(run_scenario(schedule))
            except ViolationError as error:
                steps = [f"{fault} at {schedule.points[index][0]}" for index, fault in faults.items()]
                return SearchResult(count, coverage, error.check, "\n".join((*steps, str(error))))
            if fault_count < max_fault_count:
                for index in range(max(faults, default=-1) + 1, len(schedule.points)):
                    next_frontier += (faults | {index: fault} for fault in schedule.points[index][1])
        frontier = next_frontier[first_faults] if fault_count == 0 else next_frontier
    return SearchResult(count, coverage)
