# For `promtool test rules`: each alert fires after its real delay, and not for its harmless neighbour.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="dead"}', values: 0x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="dead",cause="crashed"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="barred"}', values: 0x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="barred",cause="suspended"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="restarted"}', values: 0 1x69 }
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="ill"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="ill",cause="no_peer"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="ill",cause="disk_full"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="ill",cause="one_leaf"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_finding{job="m",lab="ill",cause="outdated"}', values: 1x70 }
      - { series: 'spectramesh_mesh_lab_certificate_expiry_timestamp_seconds{node="ill"}', values: 3000000x70 }
      - { series: 'spectramesh_mesh_node_certificate_expiry_timestamp_seconds{node="old"}', values: 3000000x70 }
      - { series: 'spectramesh_mesh_node_certificate_expiry_timestamp_seconds{node="new"}', values: 5000000x70 }
      - { series: spectramesh_mesh_directory_available, values: 0x70 }
      - { series: 'spectramesh_mesh_node_well{node="old"}', values: 0x70 }
      - { series: 'spectramesh_mesh_node_well{node="new"}', values: 1x70 }
      - { series: 'up{job="spectramesh"}', values: 0x70 }
      - { series: 'up{job="printer"}', values: 0x70 }
      - { series: spectramesh_batches_answered_total, values: 0+100x70 }
      - { series: spectramesh_batches_refused_total, values: 0+42x70 }
      - { series: 'spectramesh_refusals_total{reason="mesh_busy"}', values: 0+10x70 }
      - { series: 'spectramesh_refusals_total{reason="deadline"}', values: 0+2x70 }
      - { series: 'spectramesh_refusals_total{reason="over_share"}', values: 0+30x70 }
      - { series: 'spectramesh_partial_answers_total{reason="overloaded"}', values: 0+6x70 }
      - { series: 'spectramesh_partial_answers_total{reason="deadline"}', values: 0+4x70 }
      - { series: 'spectramesh_partial_answers_total{reason="declined"}', values: 0+90x70 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="DirectoryUnavailable"}', value: 1 }
      - expr: count by (alertname, lab, node, cause, reason) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="LabMissing",lab="dead"}', value: 1 }
          - { labels: '{alertname="LabRefusesDeposits",lab="ill",cause="no_peer"}', value: 1 }
          - { labels: '{alertname="LabNearlyFull",lab="ill",cause="disk_full"}', value: 1 }
          - { labels: '{alertname="LabNeedsAttention",lab="ill",cause="one_leaf"}', value: 1 }
          - { labels: '{alertname="DirectoryUnavailable"}', value: 1 }
          - { labels: '{alertname="NodeInTrouble",node="old"}', value: 1 }
          - { labels: '{alertname="CertificateEndsSoon",node="old"}', value: 1 }
          - { labels: '{alertname="CertificateEndsSoon",node="ill"}', value: 1 }
          - { labels: '{alertname="ScrapeFails"}', value: 1 }
          - { labels: '{alertname="BatchesRefused",reason="mesh_busy"}', value: 1 }
          - { labels: '{alertname="AnswersLackSlowLabs",reason="overloaded"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="flapping"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1x50 }
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="repaired"}', values: 1 0x30 1x35 }
      - { series: 'spectramesh_mesh_lab_searched{job="m",lab="blinking"}', values: 1 0 1 0 1 0 1 0 1 0 1x55 }
    promql_expr_test:
      - expr: count by (alertname, lab) (ALERTS{alertstate="firing"})
        eval_time: 58m
        exp_samples:
          - { labels: '{alertname="LabComesAndGoes",lab="flapping"}', value: 1 }
