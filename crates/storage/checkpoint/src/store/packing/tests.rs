//! Writers that share packs, and what damage to a pack costs.

use futures::future::join_all;

use super::*;
use crate::{Error, MemoryObjects};

const SPREAD: Duration = Duration::from_secs(1);

fn in_memory(shard_bytes: usize) -> (Store, Arc<MemoryObjects>) {
    let objects = Arc::new(MemoryObjects::default());
    let store = Store::new(objects.clone()).with_shard_bytes(shard_bytes);
    (store, objects)
}

fn writer(store: &Store, number: u8, owner: u8) -> PackWriter {
    let ids = std::sync::atomic::AtomicU64::new(u64::from(number) << 32);
    let new_id = move || ids.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
    store.pack_writer((1, Lifetime::Short), (owner.into(), SPREAD), new_id)
}

fn content(number: u8) -> Bytes {
    (0..=number).map(|at| at ^ number.wrapping_mul(7)).collect()
}

/// Has each of so many writers save one extent.
async fn save(store: &Store, writers: u8) -> Vec<Extent> {
    save_for(store, writers, 1).await
}

async fn save_for(store: &Store, writers: u8, owners: u8) -> Vec<Extent> {
    let save = async |number| {
        let mut writer = writer(store, number, number % owners);
        let added = writer.add(vec![content(number)]).await.unwrap();
        writer.finish().await.unwrap();
        added[0].saved().unwrap()
    };
    join_all((0..writers).map(save)).await
}

async fn read(store: &Store, extent: Extent) -> Result<Bytes, Error> {
    let parts = Vec::from_iter(extent.part);
    Ok(store.get_parts(extent.blob, &parts).await?.remove(0))
}

#[tokio::test(start_paused = true)]
async fn writers_share_a_pack_and_one_that_is_stuck_only_delays_it() {
    let (store, objects) = in_memory(1 << 20);
    let _stuck = writer(&store, 200, 0);
    for (number, extent) in (0..).zip(save(&store, 100).await) {
        assert_eq!(read(&store, extent).await.unwrap(), content(number));
    }
    assert_eq!(objects.contents().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn every_piece_survives_damage_to_any_one_object() {
    let (store, objects) = in_memory(1);
    let extents = save(&store, 40).await;
    let intact = objects.contents().clone();
    assert!(intact.len() > 20, "there are several packs");
    for (key, object) in &intact {
        let inverted = Bytes::from_iter(object.iter().map(|byte| !byte));
        for damaged in [None, Some(object.slice(..1)), Some(inverted)] {
            objects.contents().remove(key);
            (objects.contents()).extend(damaged.map(|bytes| (key.clone(), bytes)));
            for (number, extent) in (0..).zip(&extents) {
                assert_eq!(read(&store, *extent).await.unwrap(), content(number));
                store.scrub(extent.blob).await.unwrap();
            }
            assert_eq!(*objects.contents(), intact);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_of_several_owners_survives_the_loss_of_any_two_objects() {
    for (shard_bytes, count) in [(1 << 20, 3), (500, 4), (100, 5), (20, 8), (7, 10)] {
        let (store, objects) = in_memory(shard_bytes);
        let extents = save_for(&store, 40, 2).await;
        let intact = objects.contents().clone();
        assert_eq!(intact.len(), count);
        for (missing, damaged) in intact
            .keys()
            .flat_map(|a| intact.keys().map(move |b| (a, b)))
        {
            objects.contents().remove(missing);
            (objects.contents()).insert(damaged.clone(), intact[damaged].slice(1..));
            for (number, extent) in (0..).zip(&extents) {
                assert_eq!(read(&store, *extent).await.unwrap(), content(number));
            }
            store.scrub(extents[0].blob).await.unwrap();
            assert_eq!(*objects.contents(), intact);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_beyond_repair_costs_only_the_pieces_that_it_touches() {
    let (store, objects) = in_memory(1 << 20);
    let extents = save(&store, 3).await;
    for object in objects.contents().values_mut() {
        *object = [&[object[0], !object[1]], &object[2..]].concat().into();
    }
    store.mark(1).await.unwrap();
    let first = read(&store, extents[0]).await;
    assert!(matches!(first, Err(Error::Damaged(_))));
    assert_eq!(read(&store, extents[1]).await.unwrap(), content(1));
}
