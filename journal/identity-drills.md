# Drills of certificates and revocations

Each can be repeated from the repository. CI plays the first with three seeds, and the third with 60 gateways.

| Drill | Command |
|---|---|
| Every procedure of the manual in the simulator, with a theft, a cut, a restart and an empty disk at the steps. Each seed also plays a utility's own CA | `FERNMOOR_SEEDS=20 go test ./internal/lab/run/sim -run EveryProcedure` |
| The same on 22 real gateways under load. Half run 0.6.0, and eight run under `--gateways`. The own CA has a root and an issuer with RSA 4096 | `make out/releases/81d6e32f/fernmoor`, then `go test ./cmd/fernmoor -timeout 40m -run RealAgentsOfTwo -procedures-beside $PWD/out/releases/81d6e32f/fernmoor` |
| `rejoin` and both partitions, with 1,000 old revocations and a missed key. Certificates are padded to the 2,400 bytes of an RSA 4096 chain, or are a real one with `FERNMOOR_RSA=1` | `FERNMOOR_SCALE="1000 1" go test ./internal/lab/run/sim -timeout 30m -run ScaleFailures` |

## Results

| Drill | Runs |
|---|---|
| Simulated procedures | 12 seeds passed, with each kind of authority |
| Real procedures | Seed 1 passed during the work, and seed 2 at d74dc821, with each kind of authority and about 17,000 lookups a run. That load is about twice the field's for such a fleet |
| At 1,000 | Earlier runs proved little, since [their padding did not travel](bugs/n-real-chains-jam-field-links.md). With a real chain, `rejoin` and `partition` have each kept every promise once, on seed 1 |
