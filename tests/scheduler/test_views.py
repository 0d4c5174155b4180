from tests.scheduler.harness import Cluster
from tests.scheduler.test_offers import create_waiting_cluster


def test_loan_names_the_job_that_waits_now():
    cluster = create_waiting_cluster(7)
    second_job = cluster.submit_job(7, 10)
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", cluster.big_job), cluster.now_s)
    cluster.advance_time(0.1)
    assert [loan.waiting_owner for loan in cluster.view.list_loans()] == [f"job:{second_job}"]


def test_status_names_the_nodes_of_later_requests():
    cluster = Cluster(6)
    cluster.request_urgent(2, start_after_s=25, deadline_s=60)
    assert cluster.view.build_status("").urgent_booked_node_count == 2
