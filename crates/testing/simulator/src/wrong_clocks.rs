//! Every clock jumps ahead, once or twice, and is then put right. The oracle checks each version at its
//! own time, so a record that does not return to its range is a wrong answer.

use std::time::Duration;

use futures::future::join;
use skewproof_control::timing;
use skewproof_net::Host;
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::input::Input;
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT, STALENESS_LIMIT};
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::World;

const MINUTE_MICROS: i64 = 60_000_000;
const ERRORS_MICROS: [i64; 3] = [
    2 * MINUTE_MICROS,
    1440 * MINUTE_MICROS,
    525_600 * MINUTE_MICROS,
];

/// None of them destroys a checkpoint, or adds a machine with another time.
const FAULTS: &[Fault] = &[
    Fault::Crash,
    Fault::Crash,
    Fault::CrashOfAll,
    Fault::Pause,
    Fault::Partition,
    Fault::BadNetwork,
    Fault::BadLog,
    Fault::FullLog,
    Fault::BadStore,
    Fault::RepairableCheckpointDamage,
    Fault::Drain,
];

pub fn prepare(setup: &mut Setup, random: &Random) {
    (setup.ranges, setup.chains) = (true, random.chance(0.3));
    setup.inputs =
        [(); 3].map(|()| Input::Stream(random.chance(0.7).then(|| random.millis(1..3000))));
    // Only a long run follows a jump without a restart.
    if random.chance(0.3) {
        setup.duration = 4 * timing::CLOCK_JUMP_BELIEVED_AFTER;
    }
}

/// Returns once the versions have the true time again.
pub async fn play(
    clients: &Clients,
    nemesis: &Nemesis<'_>,
    duration: Duration,
    random: &Random,
) -> Outcome<()> {
    let world = &clients.world;
    clients.oracle.truth().may_time_fall = true;
    let jumping = async {
        for (share, is_last) in [(0.05..0.3, false), (0.1..0.35, false), (0.1..0.35, true)] {
            sleep(duration.mul_f64(random.within(share))).await;
            let error = if is_last {
                0
            } else {
                random.pick(&ERRORS_MICROS)
            };
            set_clocks(world, error, random.chance(0.6));
        }
    };
    join(jumping, nemesis.run(FAULTS)).await;
    let returning = async {
        let error = || {
            let (time, _) = clients.oracle.truth().audit.times_micros();
            Duration::from_micros(time.abs_diff(world.any_gateway().wall_micros()))
        };
        while error() > STALENESS_LIMIT {
            sleep(POLL_INTERVAL).await;
        }
    };
    (timeout(
        timing::CLOCK_JUMP_BELIEVED_AFTER + RECOVERY_LIMIT,
        returning,
    )
    .await)
        .map_err(|_| (Promise::Converges, "the versions' time stays wrong".into()))
}

fn set_clocks(world: &World, error_micros: i64, restarts: bool) {
    tracing::info!("every clock is now {error_micros} µs ahead; a restart of all: {restarts}");
    (world.machines().iter()).for_each(|machine| machine.skew_clock(error_micros));
    if restarts {
        world.kill_all();
        world.start_all();
    }
}
