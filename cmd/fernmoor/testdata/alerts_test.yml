rule_files: [../../../docs/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fernmoor_stable{instance="a"}', values: 1x9 0x60}
      - {series: 'fernmoor_joined{instance="a"}', values: 1x70}
    promql_expr_test:
      - {eval_time: 24m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: []}
      - {eval_time: 25m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorRepairStuck"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'fernmoor_requests_total{outcome="found"}', values: 0+100x30}
      - {series: 'fernmoor_requests_total{outcome="retry"}', values: '0x30'}
      - {series: 'fernmoor_api_refused_total', values: 0+10x30}
    promql_expr_test:
      - {eval_time: 15m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorLookupsUndecided"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'fernmoor_warning{instance="looping",code="crash_loop"}', values: 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1}
      - {series: 'fernmoor_warning{instance="recovered",code="crash_loop"}', values: 1x5 0x20}
    promql_expr_test:
      - {eval_time: 15m, expr: 'count by (instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{instance="looping"}', value: 1}]}
  - name: one scrape in seven is missed
    interval: 2m
    input_series:
      - {series: 'fernmoor_warning{instance="lossy",code="lossy_link"}', values: 1x5 stale 1x5 stale 1x5 stale 1x5 stale}
      - {series: 'fernmoor_warning{instance="recovered",code="lossy_link"}', values: 1x5 stale 0x20}
      - {series: 'fernmoor_warning{instance="switched off",code="lossy_link"}', values: 1 stale}
      - {series: 'fernmoor_stable{instance="stuck"}', values: 0x5 stale 0x5 stale 0x5 stale 0x5 stale}
      - {series: 'fernmoor_joined{instance="stuck"}', values: 1x5 stale 1x5 stale 1x5 stale 1x5 stale}
      - {series: 'fernmoor_joined{instance="outside"}', values: 0x5 stale 0x5 stale 0x5 stale 0x5 stale}
    promql_expr_test:
      - eval_time: 26m
        expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="FernmoorTrouble",instance="lossy"}', value: 1}
          - {labels: '{alertname="FernmoorRepairStuck",instance="stuck"}', value: 1}
          - {labels: '{alertname="FernmoorNotJoined",instance="outside"}', value: 1}
  - name: a stolen gateway keeps calling, also on one that has restarted since the rotation
    interval: 2m
    input_series:
      - {series: 'fernmoor_warning{instance="a",code="retired_key"}', values: 1x20}
      - {series: 'fernmoor_warning{instance="b",code="retired_key"}', values: 1x20}
      - {series: 'fernmoor_warning{instance="c",code="wrong_key"}', values: 1x20}
    promql_expr_test:
      - {eval_time: 30m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorOutsider"}', value: 1}]}
  - name: a standing picture has a count only while it is complete
    interval: 2m
    input_series:
      - {series: 'fernmoor_dark_gateways{instance="calm"}', values: 0x20}
      - {series: 'fernmoor_picture_complete{instance="calm"}', values: 1x20}
      - {series: 'fernmoor_dark_gateways{instance="storm"}', values: 0 40x5 stale 40x12}
      - {series: 'fernmoor_picture_complete{instance="storm"}', values: 1x6 0 1x12}
      - {series: 'fernmoor_dark_gateways{instance="cut off"}', values: 0 stale}
      - {series: 'fernmoor_picture_complete{instance="cut off"}', values: 1 0x19}
    promql_expr_test:
      - eval_time: 20m
        expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="FernmoorGatewaysDark",instance="storm"}', value: 1}
          - {labels: '{alertname="FernmoorPictureIncomplete",instance="cut off"}', value: 1}
  - name: a picture is complete only once in 14 minutes
    interval: 2m
    input_series:
      - {series: 'fernmoor_dark_gateways{instance="flapping"}', values: 1 stale _x5 1 stale _x5 1 stale _x5}
      - {series: 'fernmoor_picture_complete{instance="flapping"}', values: 1 0x5 1 0x5 1 0x5}
    promql_expr_test:
      - {eval_time: 16m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorGatewaysDark"}', value: 1}]}
      - {eval_time: 41m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorGatewaysDark"}', value: 1}]}
  - name: a gateway in a crash loop misses most scrapes
    interval: 2m
    input_series:
      - {series: 'fernmoor_warning{instance="looping",code="crash_loop"}', values: 1 stale _ 1 stale _ _ _ _ _ _ 1 stale}
      - {series: 'fernmoor_warning{instance="mended",code="crash_loop"}', values: 1 stale _ 1 0x10}
    promql_expr_test:
      - eval_time: 20m
        expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        exp_samples: [{labels: '{alertname="FernmoorCrashLoop",instance="looping"}', value: 1}]
  - name: two scrapes in three are missed
    interval: 2m
    input_series:
      - {series: 'fernmoor_requests_total{outcome="found"}', values: 0 stale _ 860 stale _ 1720 stale _ 2580 stale _ 3440 stale _ 4300 stale _ 5160 stale _ 6020 stale _}
      - {series: 'fernmoor_requests_total{outcome="retry"}', values: 0 stale _ 140 stale _ 280 stale _ 420 stale _ 560 stale _ 700 stale _ 840 stale _ 980 stale _}
      - {series: 'fernmoor_api_refused_total', values: 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _}
      - {series: 'fernmoor_api_request_duration_seconds_bucket{kind="lookup",le="1"}', values: 0 stale _ 860 stale _ 1720 stale _ 2580 stale _ 3440 stale _ 4300 stale _ 5160 stale _ 6020 stale _}
      - {series: 'fernmoor_api_request_duration_seconds_bucket{kind="lookup",le="2.5"}', values: 0 stale _ 1000 stale _ 2000 stale _ 3000 stale _ 4000 stale _ 5000 stale _ 6000 stale _ 7000 stale _}
      - {series: 'fernmoor_api_request_duration_seconds_bucket{kind="lookup",le="+Inf"}', values: 0 stale _ 1000 stale _ 2000 stale _ 3000 stale _ 4000 stale _ 5000 stale _ 6000 stale _ 7000 stale _}
    promql_expr_test:
      - eval_time: 25m
        expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="FernmoorLookupsUndecided"}', value: 1}
          - {labels: '{alertname="FernmoorLookupsSlow"}', value: 1}
  - name: only a control center is scraped, and a storm darkens a twentieth, a fifth or nearly half
    interval: 2m
    input_series:
      - {series: 'fernmoor_district_gateways{instance="few",state="running"}', values: 100x4 95x9}
      - {series: 'fernmoor_district_gateways{instance="few",state="dark"}', values: 0x4 5x9}
      - {series: 'fernmoor_dark_gateways{instance="few"}', values: 0x4 5x9}
      - {series: 'fernmoor_district_gateways{instance="many",state="running"}', values: 100x4 80 stale 80x7}
      - {series: 'fernmoor_district_gateways{instance="many",state="dark"}', values: 0x4 20 stale 20x7}
      - {series: 'fernmoor_district_gateways{instance="many",state="retired"}', values: 500x14}
      - {series: 'fernmoor_dark_gateways{instance="many"}', values: 0x4 20 stale 20x7}
      - {series: 'fernmoor_district_gateways{instance="most",state="running"}', values: 100x4 stale}
      - {series: 'fernmoor_dark_gateways{instance="most"}', values: 0x4 stale}
      - {series: 'fernmoor_picture_complete{instance="most"}', values: 1x4 0x9}
      - {series: 'fernmoor_reachable_gateways{instance="most"}', values: 100x4 55x9}
      - {series: 'fernmoor_district_gateways{instance="low estimate",state="running"}', values: 100x4 stale}
      - {series: 'fernmoor_picture_complete{instance="low estimate"}', values: 1x4 0x9}
      - {series: 'fernmoor_reachable_gateways{instance="low estimate"}', values: 80x14}
      - {series: 'fernmoor_district_gateways{instance="leaves",state="running"}', values: 1000x4 stale}
      - {series: 'fernmoor_picture_complete{instance="leaves"}', values: 1x4 0x9}
      - {series: 'fernmoor_roster_ids{instance="leaves"}', values: 100x14}
      - {series: 'fernmoor_reachable_gateways{instance="leaves"}', values: 115x4 85x9}
      - {series: 'fernmoor_district_gateways{instance="leaves and many retired",state="running"}', values: 1000x4 stale}
      - {series: 'fernmoor_picture_complete{instance="leaves and many retired"}', values: 1x4 0x9}
      - {series: 'fernmoor_roster_ids{instance="leaves and many retired"}', values: 200x14}
      - {series: 'fernmoor_reachable_gateways{instance="leaves and many retired"}', values: 100x14}
      - {series: 'fernmoor_district_gateways{instance="most, with leaves",state="running"}', values: 1000x4 stale}
      - {series: 'fernmoor_picture_complete{instance="most, with leaves"}', values: 1x4 0x9}
      - {series: 'fernmoor_roster_ids{instance="most, with leaves"}', values: 100x14}
      - {series: 'fernmoor_reachable_gateways{instance="most, with leaves"}', values: 100x4 55x9}
    promql_expr_test:
      - eval_time: 16m
        expr: 'count by (instance) (ALERTS{alertstate="firing",severity="page"})'
        exp_samples: [{labels: '{instance="many"}', value: 1}, {labels: '{instance="most"}', value: 1}, {labels: '{instance="most, with leaves"}', value: 1}]
  - name: a passing trouble at one gateway after another is no alert
    interval: 2m
    input_series:
      - {series: 'fernmoor_fleet_warnings{code="partitioned"}', values: 1x20}
      - {series: 'fernmoor_fleet_warnings{code="lossy_link"}', values: 3x20}
      - {series: 'fernmoor_fleet_lasting_warnings{code="lossy_link"}', values: 0x9 1 0x9}
      - {series: 'fernmoor_fleet_lasting_warnings{code="relayed"}', values: 1x5 stale 1x14}
    promql_expr_test:
      - {eval_time: 14m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - {eval_time: 21m, expr: 'count by (code) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{code="relayed"}', value: 1}]}
  - name: a gateway in the field stays unstable
    interval: 2m
    input_series:
      - {series: fernmoor_fleet_unstable, values: 0 1x10}
    promql_expr_test:
      - {eval_time: 17m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorFleetRepairStuck"}', value: 1}]}
  - name: all hosts are off, or deaf
    interval: 2m
    input_series:
      - {series: 'fernmoor_warning{code="no_host",instance="center"}', values: 0 1x2 0x10}
      - {series: 'fernmoor_host_listening{instance="east"}', values: 0x13}
      - {series: 'fernmoor_host_listening{instance="west"}', values: 1x2 0x10}
      - {series: 'fernmoor_host_expected_leases{instance="west"}', values: 40x13}
      - {series: 'fernmoor_fleet_lasting_warnings{code="kept_out"}', values: 1x13}
    promql_expr_test:
      - {eval_time: 5m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorNoHost"}', value: 1}]}
      - {eval_time: 20m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="FernmoorFleetTrouble"}', value: 1}]}
      - {eval_time: 22m, expr: 'count by (alertname) (ALERTS{alertstate="firing",severity="page"})', exp_samples: [{labels: '{alertname="FernmoorNoHostListens"}', value: 1}]}
  - name: one leaf keeps to its plan, and another does not
    interval: 2h
    input_series:
      - {series: 'fernmoor_leaf_used_bytes_total{instance="thrifty"}', values: 0+130000x40}
      - {series: 'fernmoor_leaf_used_bytes_total{instance="greedy"}', values: 0+150000x40}
      - {series: 'fernmoor_leaf_plan_bytes{instance="thrifty"}', values: 50000000x40}
      - {series: 'fernmoor_leaf_plan_bytes{instance="greedy"}', values: 50000000x40}
    promql_expr_test:
      - {eval_time: 78h, expr: 'count by (instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{instance="greedy"}', value: 1}]}
