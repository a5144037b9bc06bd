"""Where a topic's partitions start."""


def start_offsets(kafka, node):
    return kafka.data(node) / "log-start-offset-checkpoint"
