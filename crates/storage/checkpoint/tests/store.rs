//! What a store promises, with its objects in memory and in a folder.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use bytes::Bytes;
use skewproof_checkpoint::{Error, Location, MemoryObjects, Store, open};

fn in_memory(shard_bytes: usize) -> (Store, Arc<MemoryObjects>) {
    let objects = Arc::new(MemoryObjects::default());
    (
        Store::new(objects.clone()).with_shard_bytes(shard_bytes),
        objects,
    )
}

/// Bytes that do not compress.
fn noise(length: usize) -> Bytes {
    let byte = |at: usize| (crc32fast::hash(&(at * at).to_le_bytes()) >> 8) as u8;
    (0..length).map(byte).collect()
}

#[tokio::test]
async fn any_damage_to_any_one_object_costs_nothing_and_is_repaired() {
    for length in [0, 1, 30, 100, 490, 512, 700, 1500] {
        let ((store, objects), value) = (in_memory(64), noise(length));
        let blob = store.put(1, 1, value.clone()).await.unwrap();
        let intact = objects.contents().clone();
        for (key, object) in &intact {
            let flipped = (0..object.len()).map(|at| {
                let mut bytes = object.to_vec();
                bytes[at] ^= 1 << (at % 8);
                Some(bytes.into())
            });
            let cut_short = [0, 3, object.len() - 1].map(|end| Some(object.slice(..end)));
            let misplaced = intact
                .values()
                .filter(|it| *it != object)
                .cloned()
                .map(Some);
            for damaged in flipped.chain(cut_short).chain(misplaced).chain([None]) {
                match damaged {
                    Some(bytes) => objects.contents().insert(key.clone(), bytes),
                    None => objects.contents().remove(key),
                };
                let repairs = store.repairs();
                assert_eq!(store.get::<Bytes>(blob).await.unwrap(), value);
                store.scrub(blob).await.unwrap();
                assert_eq!(*objects.contents(), intact);
                assert_eq!(store.repairs(), repairs + 1);
            }
        }
    }
}

#[tokio::test]
async fn a_loss_is_believed_only_of_a_store_that_has_the_marker() {
    let (store, objects) = in_memory(64);
    let blob = store.put(1, 1, noise(100)).await.unwrap();
    objects.contents().clear();
    assert!(matches!(
        store.get::<Bytes>(blob).await,
        Err(Error::Unavailable(_))
    ));
    store.mark(1).await.unwrap();
    assert!(matches!(
        store.get::<Bytes>(blob).await,
        Err(Error::Damaged(_))
    ));
    assert!(matches!(store.scrub(blob).await, Err(Error::Damaged(_))));
}

#[tokio::test]
async fn one_file_that_gives_errors_is_repaired_and_two_are_waited_for() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&Location::Folder(folder.path().into()), None)
        .unwrap()
        .of_cluster(1);
    store.mark(1).await.unwrap();
    let blob = store.put(1, 2, 'a').await.unwrap();
    // A link to itself cannot be opened, even by root.
    let spoil = |place| {
        let file = folder
            .path()
            .join(format!("00000001/1-0000000000000002.0.{place}"));
        std::fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
    };
    spoil(0);
    assert_eq!(store.get::<char>(blob).await.unwrap(), 'a');
    assert_eq!(store.repairs(), 1);
    spoil(0);
    spoil(1);
    assert!(matches!(
        store.get::<char>(blob).await,
        Err(Error::Unavailable(_))
    ));
}

#[tokio::test]
async fn a_large_value_becomes_small_objects_and_pays_an_eighth_for_parity() {
    let ((store, objects), value) = (in_memory(512 << 10), noise(40 << 20));
    let blob = store.put(1, 1, value.clone()).await.unwrap();
    let sizes = Vec::from_iter(objects.contents().values().map(Bytes::len));
    assert!(sizes.iter().all(|size| *size < 513 << 10));
    assert!(sizes.iter().sum::<usize>() < value.len() * 115 / 100);
    assert!(store.get::<Bytes>(blob).await.unwrap() == value);
}

#[tokio::test]
async fn collection_spares_live_blobs_later_blobs_and_other_clusters() {
    let folder = tempfile::tempdir().unwrap();
    let all = open(&Location::Folder(folder.path().into()), None).unwrap();
    let (store, other) = (all.of_cluster(1), all.of_cluster(2));
    store.mark(1).await.unwrap();
    let live = store.put(1, 1, 'a').await.unwrap();
    let dead = store.put(1, 2, 'b').await.unwrap();
    let later = store.put(5, 3, 'c').await.unwrap();
    let foreign = other.put(1, 4, 'd').await.unwrap();

    let listing = store.list().await.unwrap();
    for mut listing in [listing.clone(), listing] {
        let collected = store
            .collect(&mut listing, |it| it.0 < 5 && it != live.name())
            .await;
        collected.unwrap();
        assert!(listing.has(live) && !listing.has(dead));
    }
    assert!(store.holds(live).await.unwrap() && !store.holds(dead).await.unwrap());
    let left = store.list().await.unwrap();
    assert!(left.is_marked() && left.has(live) && left.has(later) && !left.has(dead));
    assert_eq!(other.get::<char>(foreign).await.unwrap(), 'd');
}

#[tokio::test]
async fn a_folder_is_private_and_keeps_no_half_written_file_for_long() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("a/b");
    let store = open(&Location::Folder(root.clone()), None)
        .unwrap()
        .of_cluster(1);
    store.put(1, 1, 'a').await.unwrap();
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&root), 0o700);
    for file in root.join("00000001").read_dir().unwrap() {
        assert_eq!(mode(&file.unwrap().path()), 0o600);
    }

    let [old, new] = ["1-2.0.0#1", "1-3.0.0#1"].map(|name| root.join("00000001").join(name));
    let file = std::fs::File::create(&old).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    std::fs::write(&new, "").unwrap();
    store.list().await.unwrap();
    assert_eq!((old.exists(), new.exists()), (false, true));
}
