# A guard that was paused could elect a copy that was behind

## How it showed

After an outage, a guard checked that the whole copy's broker was live, and was paused. That broker stopped. The guard then asked for its
election, and Kafka chose the next replica, which lacked acknowledged records.

## The cause

Kafka's unclean election takes any live replica, and the check was made by the sender.

## The fix

The check is now made where the election is. `Elections.install` adds it to the controller: a requested unclean election chooses the
first replica or nobody. The winner cannot come back with another disk meanwhile, since its start needs the paused guard's answers.

Keeping lagging brokers fenced would not do. Kafka fences whole brokers, and one that is behind in one partition may have the only whole
copy of another.

## The test

`test_a_late_request_for_an_election_does_not_elect_a_copy_that_is_behind`, in `tests/kafka_log/test_kafka_lagging_copies.py`, sends the late request itself.
It fails without the fix.

## The cost

One more use of Kafka's internals. An operator who asks for an unclean election must first put the chosen broker at the front.
