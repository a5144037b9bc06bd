# Restarting full workers

**Decision.** Cells that do not fit on the other workers wait for their own, after a planned stop and briefly after a crash. A planned stop first has them saved.
