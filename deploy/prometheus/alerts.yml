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
          action: The console names the node that is waited for. If all workers are busy, add some.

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

      - alert: SkewproofRefusingInput
        expr: sum by (job) (max by (job, node) (rate(skewproof_ingest_refused_records_total[1m]))) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Producers keep getting 429.
          action: Nothing is lost while they retry. Add workers, routers or memory.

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

      - alert: SkewproofNoCheckpoint
        expr: >
          max by (job) (changes(skewproof_checkpoint_version[15m])) == 0
          and sum by (job) (rate(skewproof_ingest_saved_records_total[15m])) > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: Input arrives but no checkpoint completes, so recovery grows slower.
          action: Check the log's free space and the workers' output.
