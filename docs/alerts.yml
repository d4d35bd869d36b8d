# Example Prometheus alert rules, for a job named fernmoor that is scraped every 2 minutes or more often.
# A gateway in trouble misses scrapes, each of which would restart a rule's wait. So the rules go by the last value seen.
groups:
  - name: fernmoor-fleet
    rules:
      - alert: FernmoorManyGatewaysDown
        expr: avg(up{job="fernmoor"}) < 0.9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than a tenth of the gateways do not answer scrapes.

      # A rate needs two samples. The wider window stands in where the narrow one lacks them.
      - alert: FernmoorLookupsUndecided
        expr: >
          (sum(rate(fernmoor_requests_total{outcome="retry"}[10m]) or rate(fernmoor_requests_total{outcome="retry"}[30m]))
            + sum(rate(fernmoor_api_refused_total[10m]) or rate(fernmoor_api_refused_total[30m])))
          / (sum(rate(fernmoor_requests_total[10m]) or rate(fernmoor_requests_total[30m]))
            + sum(rate(fernmoor_api_refused_total[10m]) or rate(fernmoor_api_refused_total[30m]))) > 0.02
        for: 10m
        labels: {severity: page}
        annotations:
          summary: More than 2% of requests end in retry.

      - alert: FernmoorLookupsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (
            rate(fernmoor_api_request_duration_seconds_bucket{kind="lookup"}[10m])
            or rate(fernmoor_api_request_duration_seconds_bucket{kind="lookup"}[30m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile lookup takes more than a second.

      - alert: FernmoorKeyRotationUnfinished
        expr: count(count by (fingerprint) (last_over_time(fernmoor_key_position[10m]) == 1 or last_over_time(fernmoor_fleet_keys[10m]))) > 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: Gateways have sealed with different keys for a day.

      # Dozens of gateways report one outsider, so this is one alert for the fleet.
      - alert: FernmoorOutsider
        expr: >
          count(last_over_time(fernmoor_warning{code=~"retired_key|wrong_key|other_version|untrusted_certificate"}[10m]) == 1
            or last_over_time(fernmoor_fleet_warnings{code=~"retired_key|wrong_key|other_version|untrusted_certificate"}[10m]) > 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A gateway with another key or wire version keeps calling, and is refused. 'fernmoor status 0/0' gives its address."

      # These two need an agent with the setting "picture". The count is absent while it may be wrong, hence the second.
      - alert: FernmoorGatewaysDark
        # The count is absent while the picture is incomplete. The last one must stand until the next rule would fire.
        expr: last_over_time(fernmoor_dark_gateways[20m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways are dark to {{ $labels.instance }}. 'fernmoor outage 0/0' there lists them."

      - alert: FernmoorPictureIncomplete
        expr: last_over_time(fernmoor_picture_complete[10m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot tell who is dark. 'fernmoor outage 0/0' there says why."

      # In the worst storms the counts are absent. Then the gateways in reach, which are known to a fifth, are set against the last total.
      # Only members are in reach, and the total has the leaves too. So the reach must also be short of the roster, and must have fallen.
      - alert: FernmoorManyGatewaysDark
        expr: >
          sum by (job, instance) (last_over_time(fernmoor_dark_gateways[10m]))
            > 0.1 * last_over_time(sum by (job, instance) (fernmoor_district_gateways{state!="retired"})[10m:1m])
          or sum by (job, instance) (last_over_time(fernmoor_reachable_gateways[10m]) and last_over_time(fernmoor_picture_complete[10m]) == 0)
            < 0.75 * last_over_time(sum by (job, instance) (fernmoor_district_gateways{state!="retired"})[3d:5m])
            unless on (job, instance) last_over_time(fernmoor_reachable_gateways[10m]) >= 0.75 * last_over_time(fernmoor_roster_ids[10m])
            unless on (job, instance) last_over_time(fernmoor_reachable_gateways[10m])
              >= 0.9 * max_over_time(fernmoor_reachable_gateways[3d])
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "More than a tenth of the gateways are dark to {{ $labels.instance }}."

  # A control center knows of all hosts. The others here need the hosts, or the leaves, to be scraped.
  - name: fernmoor-leaves
    rules:
      - alert: FernmoorNoHost
        expr: last_over_time(fernmoor_warning{code="no_host"}[10m]) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No host answers {{ $labels.instance }}, so it can find no leaf."

      - alert: FernmoorNoHostListens
        expr: max by (job) (last_over_time(fernmoor_host_listening[10m])) == 0 and max by (job) (last_over_time(fernmoor_host_expected_leases[10m])) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: No host can be sure which leaves are off. Check the link to the carrier.

      - alert: FernmoorLeafOverPlan
        expr: increase(fernmoor_leaf_used_bytes_total[3d]) * 10 > last_over_time(fernmoor_leaf_plan_bytes[1d])
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "At the rate of its last three days, {{ $labels.instance }} will pass its data plan."

  # The rules of the next group, for the gateways that are not scraped. They go by a control center's surveys.
  - name: fernmoor-survey
    rules:
      - alert: FernmoorFleetDuplicateID
        expr: max by (code) (last_over_time(fernmoor_fleet_warnings{code="duplicate_id"}[10m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Two gateways have the same id. 'fernmoor status 0/0' names it. Stop the copy."

      - alert: FernmoorFleetPartitioned
        expr: max by (code) (last_over_time(fernmoor_fleet_lasting_warnings{code="partitioned"}[10m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} gateways reach less than half of their fleet. 'fernmoor status 0/0' names them."

      - alert: FernmoorFleetTrouble
        expr: max by (code) (last_over_time(fernmoor_fleet_lasting_warnings{code=~"isolated|revoked|silent_seed|exposed_secret|bad_file|not_reloaded|tls_expiry|unreachable_address|translated_address|address_gone|relayed|replies_only|link_outage|lossy_link|short_of_cpu|over_budget|host_missing|host_deaf|one_site|older_members|kept_out|hosts_only"}[10m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways report {{ $labels.code }}. 'fernmoor status 0/0' names them."

      # Such a gateway may be down for most surveys.
      - alert: FernmoorFleetCrashLoop
        expr: max by (code) (max_over_time(fernmoor_fleet_warnings{code="crash_loop"}[1h])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A gateway has kept dying within the last hour. 'fernmoor outage --history --since 1h' shows which."

      - alert: FernmoorFleetRepairStuck
        expr: max(last_over_time(fernmoor_fleet_unstable[10m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways have not been stable for a quarter of an hour. The control center's log names them."

      - alert: FernmoorFleetCannotSave
        expr: max by (code) (last_over_time(fernmoor_fleet_warnings{code="cannot_save"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways cannot write their data folders. 'fernmoor status 0/0' names them."

  - name: fernmoor-gateway
    rules:
      - alert: FernmoorDuplicateID
        expr: last_over_time(fernmoor_warning{code="duplicate_id"}[10m]) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has the same id as another gateway. Stop the copy."

      - alert: FernmoorPartitioned
        expr: last_over_time(fernmoor_warning{code="partitioned"}[10m]) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches less than half of its fleet. Do not take its not-found for an outage."

      - alert: FernmoorNotJoined
        expr: last_over_time(fernmoor_joined[10m]) == 0
        for: 12m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot be found. Run 'fernmoor status' there for the cause."

      - alert: FernmoorTrouble
        expr: last_over_time(fernmoor_warning{code=~"isolated|revoked|silent_seed|exposed_secret|bad_file|not_reloaded|tls_expiry|unreachable_address|translated_address|address_gone|relayed|replies_only|link_outage|lossy_link|short_of_cpu|over_budget|host_missing|host_deaf|one_site|older_members|kept_out|hosts_only"}[10m]) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}. Run 'fernmoor status' there for the next step."

      # Such a gateway may be down for most scrapes.
      - alert: FernmoorCrashLoop
        expr: last_over_time(fernmoor_warning{code="crash_loop"}[1h]) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps dying. Check its power and its system log."

      - alert: FernmoorRepairStuck
        expr: last_over_time(fernmoor_stable[10m]) == 0 and last_over_time(fernmoor_joined[10m]) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not been stable for a quarter of an hour. Check its link for heavy loss."

      - alert: FernmoorCannotSavePeers
        expr: last_over_time(fernmoor_warning{code="cannot_save"}[10m]) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its data folder, so a restart may depend on its seeds, and lose its outage record."
