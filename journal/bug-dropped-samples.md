# Senders were told to drop good samples, and scrapes lost labels

**Found** by a tester (a model) who played an on-call team. None of these samples had been acknowledged.

Remote write 1.0 has senders retry a 5xx and no 4xx, and leaves 429 to them. Prometheus does not retry it by default. OTLP over HTTP retries only 429, 502, 503 and 504. Those are the rules of their specifications.

| How it showed | Cause | Fix |
|---|---|---|
| At `--max-connections`, Prometheus got 429 and dropped 20 s of samples. | That refusal came before the protocol's own answer. | Every refusal goes through it. It also makes any 5xx or 408 a 503. |
| A gateway whose clock was two hours fast called every sample too old. | The window went by its clock alone. | A sample is refused only if the gateway's clock and the cluster's both refuse it, even with the jumps that are in doubt undone. The versions' time alone would refuse fresh samples once no coordinator had led for ten minutes. |
| After `samples_sent` was renamed or gained a column, every write got 404. | The stream was recognised by its name and its exact columns. | The view's columns identify it too, and added columns are NULL. |
| OTLP's `rejected_data_points` said 5 for one point. | It counted samples. | It counts points. |
| A numeric `GROUP BY` column was scraped as a gauge if the view had a `LIMIT`, a window, `ROLLUP` or a subquery. The scrape failed once two rows differed only in it. | Keys were taken from the last of the views that the statement is compiled to. | The statement is bound again for each scrape, and its outputs are traced to the keys. |

A retry counts once as before, since the view has one row for each name, labels and time.

The tests are in [`test_metrics_agents.py`](../tests/clients/test_metrics_agents.py) and [`test_scraped_views.py`](../tests/clients/test_scraped_views.py).
