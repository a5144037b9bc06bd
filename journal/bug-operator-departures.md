# Five small departures from the operator's documents

A tester of the operator's tools found these by comparing the documents with what happens. None lost data, and no fix changes a format or costs speed.

| how it showed | the cause | the fix | its test |
|---|---|---|---|
| `deploy` wrote units that could not start, or could not write to their checkpoint folder. | It only parsed the flags, and looked for a folder only in the global settings. | It refuses a relative folder, and a folder with settings. Each unit names its own folder in `ReadWritePaths` and `RequiresMountsFor`. | `test_deployment.py`. The units have not been run under systemd. |
| `--checkpoints` closed a folder that is shared like `/tmp`. | The store set the mode outright. | It warns, and leaves the mode. | `test_security.py` |
| Root got no warning about a folder that another account owns. | The warning depended on a `chmod` that fails. | The owner is checked too. | `test_security.py`, when run as root |
| A request that a user had begun was carried out after the user's removal. | The token was checked only before the body. | Ingest checks again after the body, and any other request ends when its user is removed. | `test_security.py` |
| Views stood still when a drained worker was the only one alive. | A draining worker never got cells. | It gets them if all workers are draining, and hands them on when another comes. | `test_elastic.py` |
