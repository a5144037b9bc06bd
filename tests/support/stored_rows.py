"""Streams of tasks that fill a worker."""

from support.harness import CSV
from support.stalls import csv

TASKS = "SELECT u.job, u.task, count(*) FROM usage u JOIN jobs j ON j.job = u.job GROUP BY 1, 2"
LIMIT_MIB = 8


def create_streams(cluster):
    cluster.sql("CREATE STREAM jobs (job BIGINT); CREATE STREAM usage (job BIGINT, task BIGINT)")
    cluster.produce("jobs", "p", 0, csv("job", [0]), CSV)


def add_tasks(cluster, first, count):
    cluster.produce("usage", "p", first, csv("job,task", (f"0,{task}" for task in range(first, first + count))), CSV)
