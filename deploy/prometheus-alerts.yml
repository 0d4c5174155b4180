groups:
  - name: nodelease
    rules:
      - alert: NodeleaseNoLeader
        expr: absent(nodelease_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No scheduler replica leads, so no urgent request can be granted."}
      - alert: NodeleaseLowUrgentCapacity
        expr: nodelease_urgent_available_nodes < nodelease_urgent_headroom_nodes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "An urgent request could get only {{ $value }} nodes."}
      - alert: NodeleaseQuarantinedNodes
        expr: nodelease_nodes{state="quarantined"} > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are quarantined; `nodelease node list` gives the reasons."}
      - alert: NodeleaseStoreNearQuota
        expr: nodelease_store_usage_ratio > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The store is above half of its quota. Submissions are refused from 60%."}
      - alert: NodeleaseStoreMemberDown
        expr: max by (member) (nodelease_store_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Store member {{ $labels.member }} is down or cut off; see `nodelease store status`."}
      - alert: NodeleaseSlowStoreDisk
        expr: max by (member) (nodelease_store_member_slow_disk) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The disk of store member {{ $labels.member }} is much slower than its peers'."}
      - alert: NodeleaseFaultyReplica
        expr: max by (replica, part) (nodelease_replica_fault) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Scheduler {{ $labels.replica }} has a fault toward the {{ $labels.part }}; see `nodelease status`."}
      - alert: NodeleaseCertificateExpires
        expr: nodelease_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.certificate }} expires in {{ $value | humanizeDuration }}."}
      - alert: NodeleaseUrgentTokenExpires
        expr: (max by (user) (nodelease_urgent_token_expiry_timestamp_seconds) - time()) > 0 < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The last urgent token of {{ $labels.user }} expires in {{ $value | humanizeDuration }}."}
      - alert: NodeleaseUrgentRefusals
        expr: sum(increase(nodelease_urgent_refusals_total[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Urgent requests were refused; `nodelease urgent list` gives the reasons."}
      - alert: NodeleaseNoServiceHost
        expr: nodelease_service_hosts == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No service host is connected, so no pilot can start or fail over."}
