# Gateways repeat each other's series, so every rule takes the maximum over them before it adds.
groups:
  - name: skewproof
    rules:
      - alert: SkewproofUnreachable
        expr: max by (job) (up{job=~"skewproof.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No gateway can be scraped.
          action: Check the gateways, and the token that Prometheus sends.

      - alert: SkewproofNotReady
        expr: min by (job) (skewproof_ready) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The cluster refuses input or cannot answer for a view.
          action: The console and /readyz give the reason.

      - alert: SkewproofStale
        expr: max by (job) (skewproof_staleness_seconds) > 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Results are {{ $value | humanizeDuration }} old.
          action: The console names the node or the view that is waited for. If all workers are busy, add some.

      - alert: SkewproofNoCoordinator
        expr: max by (job) (skewproof_coordinator_up) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No coordinator answers.
          action: Start a coordinator, and check that it reaches the log.

      - alert: SkewproofLogFailing
        expr: sum by (job) (max by (job, node) (rate(skewproof_ingest_unconfirmed_records_total[1m]))) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The log does not confirm writes, so producers get 503.
          action: Check the brokers and their disks.

      - alert: SkewproofLogDamaged
        expr: max by (job, holder) (skewproof_log_damage) > 0
        labels: {severity: page}
        annotations:
          summary: "A copy of the log is damaged on {{ $labels.holder }}."
          action: Replace that broker's disk, or restore the embedded log's file. skewproof.log_damage has the place.

      - alert: SkewproofRefusingInput
        expr: sum by (job) (max by (job, node) (rate(skewproof_ingest_refused_records_total[1m]))) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Producers keep getting 429.
          action: Nothing is lost while they retry. Add workers, routers or memory.

      - alert: SkewproofSourceDown
        expr: max by (job, stream) (skewproof_stream_source_up) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The Kafka topic of {{ $labels.stream }} is not being copied.
          action: The column source_error of skewproof.streams gives the reason.

      - alert: SkewproofSinkFailing
        expr: max by (job, sink) (skewproof_sink_up) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The sink {{ $labels.sink }} is not delivering.
          action: The column error of skewproof.sinks gives the reason.

      - alert: SkewproofSourceBehind
        expr: >
          max by (job, stream) (skewproof_stream_source_lag_records)
          and min by (job, stream) (skewproof_stream_source_behind) == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.stream }} is {{ $value | humanize }} records behind its Kafka topic."
          action: A new stream needs time to catch up. Otherwise add gateways, or see whether input is refused.

      - alert: SkewproofStreamSilent
        expr: >
          min by (job, stream) (skewproof_stream_last_record_age_seconds) > 600
          and max by (job, stream) (avg_over_time(skewproof_stream_records_per_second[1h] offset 10m)) > 1
          and max by (job, stream) (quantile_over_time(0.75, skewproof_stream_records_per_second[1h] offset 10m)) > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.stream }} was busy, but has had no record for {{ $value | humanizeDuration }}."
          action: Check its producers. If the stream was retired, this ends by itself in about an hour.

      - alert: SkewproofBadInput
        expr: >
          max by (job, stream) (increase(skewproof_stream_rejects_total[10m])) > 0
          or max by (job, stream) (increase(skewproof_stream_rejected_requests_total[10m])) > 0
        labels: {severity: warn}
        annotations:
          summary: Input for {{ $labels.stream }} is being rejected.
          action: A topic's bad records are in the stream's _rejected view. HTTP producers get the reason in the answer.

      # Retries repeat a few records now and then. A producer that has started again at 0 repeats many, or keeps on.
      - alert: SkewproofManyDuplicates
        expr: >
          max by (job, stream) (increase(skewproof_stream_duplicates_total[10m]))
          > 0.01 * max by (job, stream) (increase(skewproof_stream_records_total[10m]))
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: Over 1% of the records of {{ $labels.stream }} are discarded because their numbers were used before.
          action: The column duplicates of skewproof.producers names the producer. If it started again at 0, give it a new name.

      - alert: SkewproofSteadyDuplicates
        expr: max by (job, stream) (increase(skewproof_stream_duplicates_total[2m])) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Records of {{ $labels.stream }} keep being discarded because their numbers were used before.
          action: The column duplicates of skewproof.producers names the producer. If it started again at 0, give it a new name.

      - alert: SkewproofViewLagging
        expr: max by (job, view) (skewproof_view_lagging) == 1
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.view }} cannot keep up."
          action: skewproof.views has the reason, and what the view costs. Make it cheaper, drop it, or add workers.

      - alert: SkewproofViewSuspended
        expr: max by (job, view) (skewproof_view_suspended) == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.view }} is suspended, and cannot be read."
          action: skewproof.views has the reason. Remove the cause. The view is tried again by itself, or at once by ALTER with RESUME.

      - alert: SkewproofViewHoldsInput
        expr: max by (job, view) (skewproof_view_held_input_bytes / skewproof_view_held_input_limit_bytes) >= 0.5
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.view }} holds {{ $value | humanizePercentage }} of the input that may be kept for it."
          action: At 100% its streams are refused. Remove the cause that skewproof.views gives, drop the view, or raise --hold-input-gib.

      - alert: SkewproofLongConnection
        expr: max by (job, user, pid, kind) (skewproof_connection_seconds) > 600
        labels: {severity: warn}
        annotations:
          summary: A {{ $labels.kind }} of {{ $labels.user }} has been open for {{ $value | humanizeDuration }}.
          action: pg_stat_activity has its text. SELECT pg_terminate_backend({{ $labels.pid }}) ends it.

      - alert: SkewproofViewFailing
        expr: max by (job, view) (skewproof_view_errors and skewproof_view_skips_errors == 0) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: An expression of {{ $labels.view }} has failed, and so do the reads that depend on it.
          action: skewproof.errors names the record. To leave it out, ALTER the view and SET (on_error = 'skip').

      - alert: SkewproofViewSkipping
        expr: >
          max by (job, view) (skewproof_view_errors > min_over_time(skewproof_view_errors[15m])
          and skewproof_view_skips_errors == 1)
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.view }} has left out new records, because an expression fails on them."
          action: skewproof.errors has an example. Mend the producer, or the view's expression.

      # The cluster forgets a silent node, so this also looks for those that were there an hour ago.
      - alert: SkewproofNodeDown
        expr: >
          max by (job, node) (max_over_time(skewproof_node_up[1h]))
          unless max by (job, node) (skewproof_node_up) == 1
          and on (job) max by (job) (skewproof_coordinator_up) == 1
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.node }} is silent or cut off."
          action: Restart it. If it was retired, this ends by itself within an hour.

      - alert: SkewproofUnevenLoad
        expr: >
          max by (job, view) (rate(skewproof_worker_busy_seconds_total[2m])) > 0.5
          and max by (job, view) (rate(skewproof_worker_busy_seconds_total[2m]))
          > 2 * avg by (job, view) (rate(skewproof_worker_busy_seconds_total[2m]))
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: One worker has over twice the mean load of {{ $labels.view }}.
          action: Look at the console's heat map, and at that worker's host.

      - alert: SkewproofMigrationStuck
        expr: >
          max by (job, view) (time() - skewproof_view_migration_start_time_seconds
          and skewproof_view_migrating == 1) > 600
        labels: {severity: warn}
        annotations:
          summary: A migration of {{ $labels.view }} has run for {{ $value | humanizeDuration }}.
          action: A backfill of a long log can take this long. Otherwise look for a slow node.

      - alert: SkewproofCheckpointFailing
        expr: max by (job) (skewproof_checkpoint_failing) == 1
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: A checkpoint has failed, or the store is slow, down or full. No input is trimmed meanwhile.
          action: skewproof.checkpoints gives the view and the reason. Mend the store before the log fills.

      - alert: SkewproofCheckpointRepaired
        expr: sum by (job) (max by (job, node) (increase(skewproof_node_checkpoint_repairs_total[15m]))) > 0
        labels: {severity: warn}
        annotations:
          summary: A damaged or missing checkpoint object was rebuilt from its parity. Nothing was lost.
          action: The nodes' output names the object. Check the store's disks.

      - alert: SkewproofNoCheckpoint
        expr: >
          max by (job) (changes(skewproof_checkpoint_version[15m])) == 0
          and sum by (job) (rate(skewproof_ingest_saved_records_total[15m])) > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: Input arrives but no checkpoint completes, so recovery grows slower.
          action: Look at skewproof.checkpoints and at the workers' output.
