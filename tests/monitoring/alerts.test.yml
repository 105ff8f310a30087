# Run with `promtool test rules`. A check without `exp_alerts` says that the alert is silent.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s

tests:
  - name: one node dies and then the last, beside a cluster that is well
    interval: 15s
    input_series:
      - {series: 'up{job="wavefront", instance="a"}', values: 1x4 0x20}
      - {series: 'wavefront_ready{job="wavefront", instance="a"}', values: 1x4 stale}
      - {series: 'up{job="wavefront", instance="b"}', values: 1x8 0x16}
      - {series: 'wavefront_ready{job="wavefront", instance="b"}', values: 1x8 stale}
      - {series: 'up{job="wavefront-2", instance="c"}', values: 1x25}
      - {series: 'wavefront_ready{job="wavefront-2", instance="c"}', values: 1x25}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontNotServing}
      - eval_time: 3m
        alertname: WavefrontNotServing
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "No node of wavefront serves: they are down, or have no majority, or outputs have stalled."}
      - {eval_time: 3m, alertname: WavefrontNotScraped}

  - name: every node answers and none is ready
    interval: 15s
    input_series:
      - {series: 'up{job="wavefront", instance="a"}', values: 1x20}
      - {series: 'wavefront_ready{job="wavefront", instance="a"}', values: 1x8 0x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontNotServing}
      - eval_time: 3m
        alertname: WavefrontNotServing
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "No node of wavefront serves: they are down, or have no majority, or outputs have stalled."}

  - name: the dead nodes leave the targets
    interval: 15s
    input_series:
      - {series: 'up{job="wavefront", instance="a"}', values: 1x8 stale}
      - {series: 'up{job="wavefront-2", instance="c"}', values: 1x25}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontNotScraped}
      - eval_time: 3m
        alertname: WavefrontNotScraped
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "Prometheus has no node to scrape."}

  - name: no job has the expected name
    interval: 15s
    input_series:
      - {series: 'up{job="grid", instance="a"}', values: 1x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: WavefrontNotScraped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Prometheus has no node to scrape."}

  - name: outputs stall on all nodes, and not only on one that is cut off
    interval: 15s
    input_series:
      - {series: 'wavefront_output_age_seconds{job="wavefront", instance="a"}', values: 0x8 30x12}
      - {series: 'wavefront_output_age_seconds{job="wavefront", instance="b"}', values: 0+15x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontOutputsStalled}
      - eval_time: 3m
        alertname: WavefrontOutputsStalled
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "The newest output is 30s old."}

  - name: a reactor is quarantined
    interval: 15s
    input_series:
      - {series: 'wavefront_quarantined_reactors{job="wavefront", instance="a"}', values: 0x8 1x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontReactorQuarantined}
      - eval_time: 4m
        alertname: WavefrontReactorQuarantined
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "Reactors that were stopped for good: 1."}

  - name: a sink loses its history
    interval: 15s
    input_series:
      - {series: 'wavefront_sinks_without_history{job="wavefront", instance="a"}', values: 0x8 1x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontSinkLostHistory}
      - eval_time: 4m
        alertname: WavefrontSinkLostHistory
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "Named sinks that must start again from a snapshot: 1."}

  - name: stripes are lost
    interval: 15s
    input_series:
      - {series: 'wavefront_lost_stripes{job="wavefront", instance="a"}', values: 0x8 3x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontStripesLost}
      - eval_time: 4m
        alertname: WavefrontStripesLost
        exp_alerts:
          - exp_labels: {job: wavefront, severity: critical}
            exp_annotations: {summary: "Stripes of old readings that cannot be rebuilt: 3."}

  - name: no node is spare
    interval: 15s
    input_series:
      - {series: 'wavefront_nodes_spare{job="wavefront", instance="a"}', values: 1x8 0x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontNoSpareNode}
      - eval_time: 4m
        alertname: WavefrontNoSpareNode
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "The loss of one more node would stop the cluster."}

  - name: two dead nodes are evicted, and later dismissed
    interval: 15s
    input_series:
      - {series: 'wavefront_nodes{job="wavefront", instance="a"}', values: 5x12 3x20}
      - {series: 'wavefront_nodes_up{job="wavefront", instance="a"}', values: 5x4 3x28}
      - {series: 'wavefront_nodes_evicted{job="wavefront", instance="a"}', values: 0x12 2x12 0x8}
    alert_rule_test:
      - {eval_time: 1m, alertname: WavefrontNodesMissing}
      - eval_time: 3m30s
        alertname: WavefrontNodesMissing
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Nodes that are down, or evicted and not dismissed: 2."}
      - {eval_time: 7m, alertname: WavefrontNodesMissing}

  - name: a disk fails
    interval: 15s
    input_series:
      - {series: 'wavefront_failing_disks{job="wavefront", instance="a"}', values: 0x8 1x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontDiskFailing}
      - eval_time: 4m
        alertname: WavefrontDiskFailing
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Disks that are full, failing or frozen: 1."}

  - name: the disks begin to fill
    interval: 1m
    input_series:
      - {series: 'wavefront_disks_full_in_seconds{job="wavefront", instance="a"}', values: 2000000x30 864000x90}
    alert_rule_test:
      - {eval_time: 80m, alertname: WavefrontDisksFilling}
      - eval_time: 100m
        alertname: WavefrontDisksFilling
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "At this rate the disks refuse writes in 10d 0h 0m 0s."}

  - name: memory runs short
    interval: 15s
    input_series:
      - {series: 'wavefront_nodes_short_of_memory{job="wavefront", instance="a"}', values: 0x8 1x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontMemoryShort}
      - eval_time: 4m
        alertname: WavefrontMemoryShort
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Nodes that are low on memory, or out of it: 1."}

  - name: most clocks jump
    interval: 15s
    input_series:
      - {series: 'wavefront_time_ahead_seconds{job="wavefront", instance="a"}', values: 0x8 -60x12}
      - {series: 'wavefront_wrong_clocks{job="wavefront", instance="a"}', values: 0x21}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontClocksWrong}
      - eval_time: 4m
        alertname: WavefrontClocksWrong
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Some nodes' clocks are wrong, or wave time is off them."}

  - name: clients are refused
    interval: 15s
    input_series:
      - {series: 'wavefront_refusals_total{job="wavefront", instance="a", code="overloaded"}', values: 7x8 8+5x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontOverloaded}
      - eval_time: 4m
        alertname: WavefrontOverloaded
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Clients are told to slow down."}

  - name: writes get slow
    interval: 15s
    input_series:
      - {series: 'wavefront_write_duration_seconds_bucket{job="wavefront", instance="a", le="1"}', values: 0+10x8 80x12}
      - {series: 'wavefront_write_duration_seconds_bucket{job="wavefront", instance="a", le="2"}', values: 0+10x21}
      - {series: 'wavefront_write_duration_seconds_bucket{job="wavefront", instance="a", le="+Inf"}', values: 0+10x21}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontWritesSlow}
      - eval_time: 4m
        alertname: WavefrontWritesSlow
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "One write in a hundred takes over a second."}

  - name: a sink stops committing
    interval: 15s
    input_series:
      - {series: 'wavefront_sink_lag_seconds{job="wavefront", instance="a", sink="billing"}', values: 0+15x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: WavefrontSinkBehind}
      - eval_time: 6m
        alertname: WavefrontSinkBehind
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning, sink: billing}
            exp_annotations: {summary: "The sink billing is 6m 0s behind."}

  - name: a sink is at risk
    interval: 15s
    input_series:
      - {series: 'wavefront_sinks_at_risk{job="wavefront", instance="a"}', values: 0x8 1x12}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontSinkAtRisk}
      - eval_time: 4m
        alertname: WavefrontSinkAtRisk
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Named sinks that are about to lose their history: 1."}

  - name: the leader changes, and later a reading is set aside
    interval: 15s
    input_series:
      - {series: 'wavefront_readings_set_aside{job="wavefront", instance="a"}', values: 7x4 stale}
      - {series: 'wavefront_readings_set_aside{job="wavefront", instance="b"}', values: _x5 7x4 8x80}
    alert_rule_test:
      - {eval_time: 2m, alertname: WavefrontReadingsSetAside}
      - eval_time: 4m
        alertname: WavefrontReadingsSetAside
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning}
            exp_annotations: {summary: "Readings were saved that do not count: `wavefront set-aside` lists them."}
      - {eval_time: 20m, alertname: WavefrontReadingsSetAside}

  - name: a certificate comes within two weeks of its end
    interval: 15s
    input_series:
      - {series: 'wavefront_certificate_expiry_timestamp_seconds{job="wavefront", instance="a", file="node.pem"}', values: 1209720x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: WavefrontCertificateExpiring}
      - eval_time: 3m
        alertname: WavefrontCertificateExpiring
        exp_alerts:
          - exp_labels: {job: wavefront, severity: warning, file: node.pem}
            exp_annotations: {summary: "A certificate in node.pem ends in 13d 23h 59m 0s, and then locks everyone out."}
