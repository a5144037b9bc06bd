use super::*;

const MIB: usize = 1 << 20;

fn pool() -> Arc<FairPool> {
    MemoryLimit::new(10_000 * MIB).pool("tests", 1000 * MIB, 250 * MIB)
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
    assert!(pool.with_books(|it| it.ledgers.iter().all(is_empty)));
}

#[test]
fn past_the_gateways_limit_the_greediest_account_of_any_pool_fails() {
    let limit = MemoryLimit::new(800 * MIB);
    let [reads, writes] = ["reads", "writes"].map(|it| limit.pool(it, 1000 * MIB, 0));
    let (large, small) = (take(&reads, "ann", 400), take(&reads, "ann", 100));
    let (large, small) = (large.unwrap(), small.unwrap());
    let mut writing = take(&writes, "bob", 200).unwrap();
    let refusal = writing.set(600 * MIB).unwrap_err().message;
    assert!(refusal.contains("limit of 800 MiB") && refusal.ends_with("for writes"));
    assert!(take(&writes, "ann", 400).is_none() && take(&writes, "ann", 4).is_some());
    assert!(!is_evicted(&large) && writing.set(300 * MIB).is_ok() && !is_evicted(&small));
    let eviction = large.account.check().unwrap_err();
    assert!(eviction.code == "53200" && eviction.message.ends_with("for reads"));
    drop((large, small, writing));
    assert_eq!(lock(&limit.pools).bytes(), 0);
}

#[test]
fn many_small_accounts_make_their_user_the_greediest() {
    let pool = MemoryLimit::new(100 * MIB).pool("tests", 1000 * MIB, 0);
    let ann = Vec::from_iter(std::iter::from_fn(|| take(&pool, "ann", 1)));
    assert!(ann.len() == 100 && take(&pool, "bob", 3).is_some());
    assert_eq!(ann.iter().filter(|it| is_evicted(it)).count(), 3);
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
