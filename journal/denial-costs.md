# What the fixes of false denials cost

All figures are from the simulator: `fernlab sweep` at 1,000 gateways, on seeds 1 and 2. Times are in seconds.

| Core | Field links: storm p99 | Damaged p99 | Mixed links: storm p99 | Damaged p99 | Given up there |
|---|---|---|---|---|---|
| 0d917d4 | 2.40, 2.35 | 3.37, 3.65 | 6.63, 6.72 | 10.00 | 19, 10 |
| With the fixes of K1 to K3, as first written | 2.40, 2.35 | 3.37, 3.65 | 9.55, 9.82 | 10.00 | 78, 98 |
| With those of K36, K8 and K40 too | 2.40, 2.35 | 3.50, 3.65 | 8.90, 10.00 | 10.00 | 64, 106 |
