# Prometheus's alerting rules for Wavefront. They expect each cluster's nodes to be one job whose name begins with
# "wavefront". docs/monitoring.md says what to do about each.
groups:
  - name: wavefront
    rules:
      # A dead node has no metrics of its own, so this goes by the targets.
      - alert: WavefrontNotServing
        expr: count by (job) (up{job=~"wavefront.*"}) unless on (job) wavefront_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No node of {{ $labels.job }} serves: they are down, or have no majority, or outputs have stalled."}
      # Service discovery drops dead nodes from the targets.
      - alert: WavefrontNotScraped
        expr: >-
          count by (job) (last_over_time(up{job=~"wavefront.*"}[1d])) unless on (job) up
          or absent_over_time(up{job=~"wavefront.*"}[1d])
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Prometheus has no node to scrape."}
      - alert: WavefrontOutputsStalled
        expr: min by (job) (wavefront_output_age_seconds) > 2
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The newest output is {{ $value | humanizeDuration }} old."}
      - alert: WavefrontReactorQuarantined
        expr: max by (job) (wavefront_quarantined_reactors) > 0
        labels: {severity: critical}
        annotations: {summary: "Reactors that were stopped for good: {{ $value }}."}
      - alert: WavefrontSinkLostHistory
        expr: max by (job) (wavefront_sinks_without_history) > 0
        labels: {severity: critical}
        annotations: {summary: "Named sinks that must start again from a snapshot: {{ $value }}."}
      - alert: WavefrontStripesLost
        expr: max by (job) (wavefront_lost_stripes) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Stripes of old readings that cannot be rebuilt: {{ $value }}."}

      - alert: WavefrontNoSpareNode
        expr: max by (job) (wavefront_nodes_spare) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The loss of one more node would stop the cluster."}
      - alert: WavefrontNodesMissing
        expr: max by (job) (wavefront_nodes - wavefront_nodes_up + wavefront_nodes_evicted) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Nodes that are down, or evicted and not dismissed: {{ $value }}."}
      - alert: WavefrontDiskFailing
        expr: max by (job) (wavefront_failing_disks) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Disks that are full, failing or frozen: {{ $value }}."}
      - alert: WavefrontDisksFilling
        expr: min by (job) (wavefront_disks_full_in_seconds) < 14 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At this rate the disks refuse writes in {{ $value | humanizeDuration }}."}
      - alert: WavefrontMemoryShort
        expr: max by (job) (wavefront_nodes_short_of_memory) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Nodes that are low on memory, or out of it: {{ $value }}."}
      - alert: WavefrontClocksWrong
        expr: max by (job) (wavefront_wrong_clocks + abs(wavefront_time_ahead_seconds)) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Some nodes' clocks are wrong, or wave time is off them."}
      - alert: WavefrontOverloaded
        expr: sum by (job) (rate(wavefront_refusals_total{code="overloaded"}[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Clients are told to slow down."}
      - alert: WavefrontWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(wavefront_write_duration_seconds_bucket[1m]))) > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "One write in a hundred takes over a second."}
      - alert: WavefrontSinkBehind
        expr: max by (job, sink) (wavefront_sink_lag_seconds) > 300
        labels: {severity: warning}
        annotations: {summary: "The sink {{ $labels.sink }} is {{ $value | humanizeDuration }} behind."}
      - alert: WavefrontSinkAtRisk
        expr: max by (job) (wavefront_sinks_at_risk) > 0
        labels: {severity: warning}
        annotations: {summary: "Named sinks that are about to lose their history: {{ $value }}."}
      # Only the leader has the count, so a change of leader must not look like a rise.
      - alert: WavefrontReadingsSetAside
        expr: >-
          max by (job) (wavefront_readings_set_aside) > min by (job) (min_over_time(wavefront_readings_set_aside[15m]))
        labels: {severity: warning}
        annotations: {summary: "Readings were saved that do not count: `wavefront set-aside` lists them."}
      - alert: WavefrontCertificateExpiring
        expr: min by (job, file) (wavefront_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate in {{ $labels.file }} ends in {{ $value | humanizeDuration }}, and then locks everyone out."}
