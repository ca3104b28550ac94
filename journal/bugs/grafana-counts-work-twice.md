# Grafana counted work twice after a restart

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** The panel came to 28,000 for 20,000 tasks.

**Cause.** A partition's counter moves with its leadership. A plain `rate` saw a jump in the series of a store that led it again.

**Fix.** The panels join the series by partition first. With steps of 5 s, Prometheus's extrapolation of a series that was 40 s old gave 22,684, so the counters take steps of 2 s. The histogram has many more series, and keeps 5 s.

**Test.** `web::metrics::grafana_counts_the_work_of_a_partition_once_though_its_leadership_returns`.
