# Alerts for a mesh. Each has a `summary`, and an `action` that says what to do.
# `critical` means that the whole mesh suffers, and `warning` that it can wait for working hours.
groups:
  - name: spectramesh-labs
    rules:
      - alert: LabMissing
        expr: spectramesh_mesh_lab_searched == 0 unless on (job, lab) spectramesh_mesh_lab_finding{cause="suspended"}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ $labels.lab }} is missing from searches
            {{- range printf "spectramesh_mesh_lab_finding{job='%s',lab='%s'}" $labels.job $labels.lab | query }} ({{ . | label "cause" }}){{ end }}.
          action: Run `spectramesh status --lab {{ $labels.lab }}`, and send what it says to the lab's contact.

      - alert: LabComesAndGoes
        # Each return starts the delay of LabMissing anew.
        expr: avg_over_time(spectramesh_mesh_lab_searched[60m]) < 0.9 and resets(spectramesh_mesh_lab_searched[60m]) >= 5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.lab }} goes missing again and again, and was searched for {{ $value | humanizePercentage }} of the last hour."
          action: >-
            Draw `spectramesh_mesh_lab_finding{lab="{{ $labels.lab }}"}` in Prometheus to see the causes, and ask the lab's contact to read the node's log.

      - alert: LabRefusesDeposits
        expr: spectramesh_mesh_lab_finding{cause=~"disk_hangs|disk_fails|no_peer|no_directory"}
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.lab }} cannot take deposits ({{ $labels.cause }})."
          action: Run `spectramesh status --lab {{ $labels.lab }}`, and send what it says to the lab's contact.

      - alert: LabNearlyFull
        expr: spectramesh_mesh_lab_finding{cause=~"disk_full|memory_full"}
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.lab }} has little room for more deposits ({{ $labels.cause }})."
          action: Ask the lab to add disk or memory. `spectramesh status --lab {{ $labels.lab }}` has the figures.

      - alert: LabNeedsAttention
        expr: >-
          spectramesh_mesh_lab_finding{cause!~"disk_hangs|disk_fails|no_peer|no_directory|disk_full|memory_full|certificate|outdated"}
          and on (job, lab) max_over_time(spectramesh_mesh_lab_searched[3m]) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.lab }} is searched, but something is wrong with it ({{ $labels.cause }})."
          action: Run `spectramesh status --lab {{ $labels.lab }}`, which says what to do.

  - name: spectramesh-nodes
    rules:
      - alert: DirectoryUnavailable
        expr: spectramesh_mesh_directory_available == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The directory has no majority, so nobody can deposit. No alert about a lab can fire meanwhile.
          action: Run `spectramesh status`, and start the replicas that it names. Do not empty a replica's folder.

      - alert: NodeInTrouble
        expr: spectramesh_mesh_node_well == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} ({{ $labels.tier }}) is down or does not do its job."
          action: >-
            Run `spectramesh status` and read the node's log. Start the node, or revoke its certificate if it is gone for good.
            Do not restart its twin or another replica meanwhile.

      - alert: CertificateEndsSoon
        # A node renews its own with 90 days left.
        expr: >-
          spectramesh_mesh_node_certificate_expiry_timestamp_seconds - time() < 45 * 86400
          or spectramesh_mesh_lab_certificate_expiry_timestamp_seconds - time() < 45 * 86400
        for: 60m
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.node }} has less than 45 days left, and has not been renewed.
          action: Run `spectramesh admin serve` for two hours. If the alert stays, check `registrar` in the node's file.

      - alert: ScrapeFails
        expr: up{job=~"spectramesh.*"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Prometheus cannot read {{ $labels.instance }} ({{ $labels.job }}), so the alerts that rest on it cannot fire.
          action: Start that gateway, or `spectramesh admin metrics`. Prometheus's page of targets has the error.

  - name: spectramesh-searches
    rules:
      - alert: BatchesRefused
        # The other reasons are a researcher's own doing.
        expr: >-
          sum by (job, instance, reason) (rate(spectramesh_refusals_total{reason!~"over_share|slow_request"}[5m]))
          / on (job, instance) group_left ()
          (rate(spectramesh_batches_answered_total[5m]) + rate(spectramesh_batches_refused_total[5m]))
          > 0.05
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its batches ({{ $labels.reason }})."
          action: >-
            For `mesh_busy`, give the labs more cores. For `gateway_full` or `deadline`, add a gateway.
            For any other reason, run `spectramesh status` and read the gateway's log.

      - alert: AnswersLackSlowLabs
        # A lab that is down has its own alert.
        expr: >-
          sum by (job, reason) (rate(spectramesh_partial_answers_total{reason=~"deadline|overloaded"}[5m]))
          / on (job) group_left sum by (job) (rate(spectramesh_batches_answered_total[5m]))
          > 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the answers lack a lab that was too slow ({{ $labels.reason }})."
          action: >-
            Give more cores to the labs that `spectramesh status` calls overloaded. If there are none, check the load on the
            aggregators' machines and the network between regions.
