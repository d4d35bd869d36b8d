# Reduces each run's line of JSON to the figures that the manual quotes: jq -cf summary.jq results.jsonl
def share: 100 * .found / .asked;
def three_digits: if type == "number" and . > 0 then pow(10; 2 - (log10 | floor)) as $scale | (. * $scale | round) / $scale else . end;

{
  system, nodes, wrong,
  calm_ms: .calm.p50_ms,
  per_cpu_s: .saturated.per_cpu_s,
  idle_bytes: .idle.bytes_per_s,
  own_side_percent: (.partition.same_side | share),
  living_percent: (.kill.living | share),
  living_p99_ms: .kill.living.p99_ms,
  dead_percent: (.kill.dead | share),
  denied: (.kill.verdicts | [.told, .median_s, .last_s]),
  survivors: (.kill.survivors | [.told, .median_s, .last_s, .misled])
} | walk(three_digits)
