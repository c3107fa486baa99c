groups:
  - name: skywatch
    interval: 5s
    rules:
      - alert: SkywatchVerdictsLate
        # A scorer that hangs reports nothing, so the gateways are asked too.
        expr: max(skywatch_scorer_lag_seconds or skywatch_gateway_lag_seconds) > 5
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: A shard's verdicts are {{ $value | humanizeDuration }} behind.
      - alert: SkywatchAlertsStalled
        expr: max(skywatch_alerts_stalled) > 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: Alerts are not reaching a gateway, so its operators get none.
      - alert: SkywatchDatacenterLost
        # By most machines' account, since one that is cut off takes the others for lost.
        expr: avg by (datacenter) (max by (instance, datacenter) (skywatch_machine_up{datacenter!=""})) < 0.5
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No machine of {{ $labels.datacenter }} answers.
      - alert: SkywatchReceiversLost
        expr: skywatch:receivers_connected < 0.9 * max_over_time(skywatch:receivers_connected[1h])
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value }} receivers are connected, a tenth fewer than within the last hour.
      - alert: SkywatchNoMargin
        expr: min(skywatch_machines_that_may_fail) < 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One more failure could stop verdicts or alerts.
      - alert: SkywatchDiskFilling
        expr: skywatch_disk_days_until_full < 7 or skywatch_disk_free_bytes < 2e9
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a week, and intake then stops.
      - alert: SkywatchNoSpare
        expr: min(skywatch_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cluster could not take another failure. See `skywatch status`.
      - alert: SkywatchAlarm
        expr: max(skywatch_alarms) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Something needs an administrator. See `skywatch status`.
      - alert: SkywatchEngineBug
        expr: sum(increase(skywatch_broken_ticks_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A verdict broke an invariant of the engine. The scorer's log names it.
      - alert: SkywatchAreaEventsBug
        expr: sum(increase(skywatch_area_event_failures_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Events, warnings or pages may be late after an error. See the dispatcher's log.
      - alert: SkywatchUnreachable
        expr: absent(skywatch_ready)
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No machine can be scraped.
      - alert: SkywatchUnmeasured
        expr: >-
          (absent(skywatch_scorer_lag_seconds) or absent(skywatch_gateway_lag_seconds))
          unless absent(skywatch_ready)
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No scorer or no gateway answers, so operators get no verdicts.
      - record: skywatch:receivers_connected
        expr: max(sum by (node) (skywatch_receivers{state!="disconnected"})) or 0 * sum(skywatch_receivers)
