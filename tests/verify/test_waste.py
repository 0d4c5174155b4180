from nodelease.verify.waste import AttemptPeriod, Handoff, Waste, compute_wastes


def test_waste_and_its_references():
    periods = [
        AttemptPeriod("n1", "a", 0, 90, True),  # Before the request.
        AttemptPeriod("n1", "a", 90, 103, True),
        AttemptPeriod("n1", "a", 104, 106, True),  # It fills the draining slot, which idles for 1 + 4 s.
        AttemptPeriod("n2", "b", 80, 108, False),  # Its slot idles for 2 s.
        AttemptPeriod("n3", "b", 40, 200, True),
        AttemptPeriod("n4", "b", 95, 200, True),
    ]
    handoff = Handoff(100, 2, {"n1": 110, "n2": 110})
    assert compute_wastes(periods, [handoff], ["n1", "n2", "n3", "n4"], slots=1) == [
        Waste(
            killed_task_count=1,
            killed_slot_s=28,
            idle_slot_s=7,
            random_slot_s=(10 + 20 + 60 + 5) / 2,
            least_slot_s=5 + 10,
            whole_pilots_slot_s=10 + 20 + 60 + 5,  # Pilot a alone is too small.
        )
    ]
