use super::*;

const MIB: usize = 1 << 20;

fn pool() -> Arc<FairPool> {
    FairPool::new("tests", 1000 * MIB, 250 * MIB)
}

fn take(pool: &Arc<FairPool>, user: &str, mib: usize) -> Option<Claim> {
    let mut claim = pool.account(user).claim();
    claim.set(mib * MIB).ok().map(|()| claim)
}

fn is_evicted(claim: &Claim) -> bool {
    claim.account.check().is_err()
}

#[test]
fn a_full_pool_takes_room_from_the_largest_user_and_is_whole_again_afterwards() {
    let pool = pool();
    let held = [("ann", 300), ("ann", 400), ("bob", 250), ("bob", 50)];
    let claims = held.map(|(user, mib)| take(&pool, user, mib).unwrap());
    assert!(take(&pool, "ann", 5).is_none() && take(&pool, "cat", 251).is_none());
    assert!(take(&pool, "ann", 4).is_some() && !claims.iter().any(is_evicted));
    assert!(take(&pool, "cat", 250).is_some());
    let evicted = claims.each_ref().map(is_evicted);
    assert_eq!(evicted, [false, true, false, false]);
    drop(claims);
    let is_empty = |ledger: &Ledger| ledger.bytes == 0 && ledger.users.is_empty();
    assert!(lock(&pool.books).ledgers.iter().all(is_empty));
}

#[test]
fn nobody_is_evicted_in_vain() {
    let pool = pool();
    let held = [("ann", 700), ("ann", 50), ("bob", 250)];
    let claims = held.map(|(user, mib)| take(&pool, user, mib).unwrap());
    claims[0].account.protect().unwrap();
    assert!(take(&pool, "cat", 250).is_none() && !claims.iter().any(is_evicted));
}

#[test]
fn small_claims_have_a_limit_too() {
    let pool = pool();
    let all = |user| Vec::from_iter(std::iter::from_fn(|| take(&pool, user, 1)));
    let (ann, bob) = (all("ann"), all("bob"));
    assert_eq!((ann.len(), bob.len()), (750, 250));
    assert!(take(&pool, "cat", 1).is_some());
    assert_eq!(ann.iter().filter(|it| is_evicted(it)).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_claim_waits_while_others_end_and_fails_at_a_standstill() {
    let (pool, began) = (pool(), Instant::now());
    let mut claims = Vec::from_iter((0..7).map(|_| take(&pool, "ann", 100).unwrap()));
    let account = pool.account("ann");
    let end_five = async {
        for _ in 0..5 {
            sleep(STANDSTILL / 2).await;
            claims.pop();
        }
    };
    let (waited, ()) = tokio::join!(account.wait_for(500 * MIB), end_five);
    assert!(waited.is_ok() && began.elapsed() > 2 * STANDSTILL);
    assert_eq!(account.wait_for(60 * MIB).await.unwrap_err().code, "53200");
    assert!(began.elapsed() < 4 * STANDSTILL);
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_waits_evicts_only_after_a_while() {
    let (pool, began) = (pool(), Instant::now());
    let [ann, _bob] = [("ann", 750), ("bob", 250)].map(|it| take(&pool, it.0, it.1).unwrap());
    let account = pool.account("cat");
    let (waited, error) = tokio::join!(account.wait_for(60 * MIB), ann.account.evicted());
    assert!(waited.is_ok() && error.code == "53200" && began.elapsed() >= EVICT_AFTER);
}
