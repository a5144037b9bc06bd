//! The crowd of `--subscribers`: many subscriptions of which no two are alike, so that a gateway can
//! share nothing between them but its rounds.
//!
//! Each keeps to one gateway. Those of the first gateway reconnect when the dashboards do, and the
//! others stay, so that the figures show what a wave of reconnections costs each side.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use rand::Rng;
use skewproof_feed::Feed;

use super::questions::{Kind, Shape};

/// One subscriber in this many watches a job, and the others a machine.
const JOB_SHARE: usize = 4;
/// A feed has too few keys if this many draws for each subscriber do not find enough.
const DRAWS_FOR_EACH: usize = 50;

/// One subscriber of the crowd.
pub struct Member {
    pub view: &'static str,
    pub sql: String,
    pub gateway: usize,
}

impl Member {
    pub fn kind(&self) -> Kind {
        match self.gateway {
            0 => Kind::ReconnectingCrowd,
            _ => Kind::StayingCrowd,
        }
    }
}

/// Draws `count` different subscriptions, to keys that have records at some time in `run`.
pub fn draw(
    count: usize,
    gateways: usize,
    (feed, shapes): (&Feed, &[&'static Shape]),
    run: std::ops::Range<u64>,
    random: &mut impl Rng,
) -> Result<Vec<Member>> {
    let (mut members, mut taken) = (Vec::new(), HashSet::new());
    for draw in 0..count * DRAWS_FOR_EACH {
        if members.len() == count {
            break;
        }
        let shape = shapes[draw / JOB_SHARE % shapes.len()];
        let keys = shape.draw_keys(feed, random.random_range(run.clone()), random);
        let sql = match draw % JOB_SHARE {
            0 => shape.top_of(keys.second),
            _ => shape.rows_of(keys.first),
        };
        if taken.insert(sql.clone()) {
            members.push(Member {
                view: shape.view,
                sql,
                gateway: members.len() % gateways,
            });
        }
    }
    ensure!(
        members.len() == count,
        "this feed has keys for only about {} different subscriptions",
        members.len()
    );
    Ok(members)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use skewproof_feed::{SECOND, Settings};

    use super::super::questions;
    use super::*;

    #[test]
    fn no_two_are_alike_and_most_watch_a_machine() -> Result<()> {
        let feed = Feed::new(Settings::default());
        let shapes = questions::shapes(feed.settings(), &["both".into()])?;
        let random = &mut SmallRng::seed_from_u64(1);
        let crowd = draw(600, 3, (&feed, &shapes), 0..60 * SECOND, random)?;
        let count = |is: fn(&Member) -> bool| crowd.iter().filter(|it| is(it)).count();
        let different = HashSet::<_>::from_iter(crowd.iter().map(|it| &it.sql));
        assert_eq!(different.len(), 600);
        assert_eq!(count(|it| it.kind() == Kind::ReconnectingCrowd), 200);
        assert!((50..=150).contains(&count(|it| it.sql.contains("LIMIT"))));
        assert!((250..=350).contains(&count(|it| it.view == "peaks")));
        Ok(())
    }
}
