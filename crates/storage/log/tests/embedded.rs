//! The embedded log under crashes, damage, a full disk and bad clients.

#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

mod support;

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use skewproof_log::{LogError, Partition};
use support::{disk::Disk, embedded::Server, *};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;

const RECORD_BYTES: usize = 12 + 100;

/// A stopped server whose first input partition holds entries of 100 bytes.
async fn stopped_with(entries: u64) -> (TempDir, Server) {
    let dir = TempDir::new().unwrap();
    let mut server = Server::start(dir.path());
    append_at_once(&*server.open().await, INPUT, 0..entries, 100).await;
    server.stop().await;
    (dir, server)
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn clients_and_readers_carry_on_across_a_restart() {
    let dir = TempDir::new().unwrap();
    let mut server = Server::start(dir.path());
    let log = server.open().await;
    for partition in [Partition::CONTROL, INPUT] {
        let mut reader = log.read(partition, 0).await.unwrap();
        for round in 0..3 {
            append_at_once(&*log, partition, 2 * round..2 * round + 2, 100).await;
            assert_eq!(number_of(&next(&mut reader).await.unwrap()), round);
            server.stop().await;
            server.resume();
        }
        for number in 3..6 {
            assert_eq!(number_of(&next(&mut reader).await.unwrap()), number);
        }
    }
}

#[tokio::test]
async fn a_tail_torn_anywhere_is_cut_at_the_last_whole_record() {
    let (_dir, mut server) = stopped_with(3).await;
    let path = server.segments(INPUT).remove(0);
    let acknowledged = fs::read(&path).unwrap();
    server.resume();
    append_at_once(&*server.open().await, INPUT, 3..5, 100).await;
    server.stop().await;
    let tail = fs::read(&path).unwrap().split_off(acknowledged.len());

    let cut = [1, 11, 12, 111, 112, 113, 223, 224].map(|n| (tail[..n].to_vec(), n / RECORD_BYTES));
    let mut holed = tail.clone();
    holed[50..60].fill(0); // The second record reached the disk, and the first did not.
    for (torn, whole) in cut.into_iter().chain([(holed, 0), (vec![0; 4096], 0)]) {
        fs::write(&path, [acknowledged.clone(), torn].concat()).unwrap();
        server.resume();
        let (log, end) = (server.open().await, 3 + whole as u64);
        append_at_once(&*log, INPUT, end..end + 1, 100).await;
        server.stop().await;
        server.resume();
        assert_eq!(read_all(&*log, INPUT).await, Vec::from_iter(0..=end));
        server.stop().await;
    }
}

#[tokio::test]
async fn damage_to_an_acknowledged_entry_is_reported_and_never_cut_off() {
    // In the last entry's body, in its header, and in the middle of the log.
    for (bytes_from_end, victim) in [(1, 4), (RECORD_BYTES, 4), (2 * RECORD_BYTES + 50, 2)] {
        let (_dir, mut server) = stopped_with(5).await;
        edit(&server.segments(INPUT)[0], |bytes| {
            let at = bytes.len() - bytes_from_end;
            bytes[at] ^= 1;
        });
        server.resume();
        let log = server.open().await;
        assert_eq!(log.bounds(INPUT).await, Ok(0..5));
        let mut reader = log.read(INPUT, 0).await.unwrap();
        for number in 0..victim {
            assert_eq!(number_of(&next(&mut reader).await.unwrap()), number);
        }
        assert!(matches!(next(&mut reader).await, Err(LogError::Corrupt(_))));
    }
}

#[tokio::test]
async fn a_log_with_parts_missing_is_refused() {
    let harms: [fn(&Server); 6] = [
        |server| edit(&server.segments(INPUT)[2], |b| b.truncate(b.len() - 1)),
        |server| edit(&server.segments(INPUT)[2], |bytes| bytes[20] ^= 1),
        |server| fs::remove_file(&server.segments(INPUT)[1]).unwrap(),
        |server| fs::remove_file(&server.segments(INPUT)[2]).unwrap(),
        |server| fs::remove_dir_all(server.dir.join("control-0")).unwrap(),
        |server| fs::remove_file(server.dir.join("label")).unwrap(),
    ];
    for harm in harms {
        let dir = TempDir::new().unwrap();
        let mut server = Server::start(dir.path());
        append_at_once(&*server.open().await, INPUT, 0..5, 16 << 20).await;
        server.stop().await;
        harm(&server);
        server.resume();
        assert!(matches!(server.refusal().await, LogError::Corrupt(_)));
    }
}

#[tokio::test]
async fn a_reader_notices_a_log_that_was_shortened_even_if_it_grew_again() {
    for regrown in [0, 10] {
        let (_dir, mut server) = stopped_with(2).await;
        let path = server.segments(INPUT).remove(0);
        let old = fs::read(&path).unwrap();
        server.resume();
        let log = server.open().await;
        append_at_once(&*log, INPUT, 2..5, 100).await;
        let mut reader = log.read(INPUT, 4).await.unwrap();
        next(&mut reader).await.unwrap();
        server.stop().await;

        fs::write(&path, old).unwrap();
        server.resume();
        // Only one entry differs from before, and it is not the last that the reader saw.
        append_at_once(&*log, INPUT, 99..100, 100).await;
        append_at_once(&*log, INPUT, 3..regrown, 100).await;
        let read = next(&mut reader).await;
        assert!(matches!(read, Err(LogError::Missing { offset: 5, .. })));
    }
}

#[tokio::test]
async fn clients_notice_a_log_that_was_replaced() {
    let (_dir, mut server) = stopped_with(0).await;
    server.resume();
    let log = server.open().await;
    let mut reader = log.read(INPUT, 0).await.unwrap();
    server.stop().await;
    fs::remove_dir_all(&server.dir).unwrap();
    server.resume();
    append_at_once(&*server.open().await, INPUT, 0..1, 8).await;
    let read = next(&mut reader).await;
    assert!(matches!(read, Err(LogError::Missing { .. })));
    let appended = log.append(INPUT, numbered(0, 8)).await;
    assert!(matches!(appended, Err(LogError::Corrupt(_))));
}

#[tokio::test]
async fn a_directory_has_one_server() {
    let dir = TempDir::new().unwrap();
    let log = Server::start(dir.path()).open().await;
    let refusal = Server::start(dir.path()).refusal().await;
    assert!(refusal.to_string().contains("locked"), "{refusal}");
    append_at_once(&*log, INPUT, 0..1, 8).await;
}

#[tokio::test]
async fn paused_and_garbled_clients_harm_nobody() {
    let dir = TempDir::new().unwrap();
    let server = Server::start(dir.path());
    let log = server.open().await;
    let framed = |request: &[u8], rest: &[u8]| {
        let length = (request.len() as u16 + 4).to_le_bytes();
        let checksum = crc32fast::hash(request).to_le_bytes();
        [b"skewproof log 2\n", &length[..], request, &checksum, rest].concat()
    };
    let half_an_append = framed(b"\x00\x01\x00\x64\x00", b"only the start");
    let endless_append = &framed(b"\x00\x01\x00\xff\xff\xff\xff\x0f\x00", b"");
    let nonsense = &framed(b"\xff\xff", b"");
    let mut sockets = Vec::new();
    for bytes in [&half_an_append[..], endless_append, nonsense, b"GET /", b""] {
        let mut socket = tokio::net::TcpStream::connect(server.address()).await;
        socket.as_mut().unwrap().write_all(bytes).await.unwrap();
        sockets.push(socket);
    }
    append_at_once(&*log, INPUT, 0..3, 8).await;
    drop(sockets);
    assert_eq!(read_all(&*log, INPUT).await, [0, 1, 2]);
}

#[tokio::test]
#[ignore = "needs root, to mount a disk"]
async fn a_full_disk_refuses_input_first_and_recovers_by_trimming() {
    let dir = TempDir::new().unwrap();
    let _disk = Disk::mount(dir.path(), 160);
    let mut server = Server::start(dir.path());
    let log = server.open().await;
    let mut saved = Vec::new();
    for partition in [INPUT, Partition::CONTROL] {
        let mut count = 0;
        let refusal = loop {
            match log.append(partition, numbered(count, 1 << 20)).await {
                Ok(_) => count += 1,
                Err(error) => break error,
            }
        };
        assert!(count > 0 && matches!(refusal, LogError::Full(_)));
        saved.push((partition, count));
    }
    server.stop().await;
    server.resume();
    log.trim(INPUT, 64).await.unwrap();
    for (partition, count) in saved {
        append_at_once(&*log, partition, count..count + 1, 1 << 20).await;
        let start = if partition == INPUT { 64 } else { 0 };
        let held = read_all(&*log, partition).await;
        assert_eq!(held, Vec::from_iter(start..=count));
    }
}

#[tokio::test]
#[ignore = "needs root, to mount a disk"]
async fn a_disk_that_refuses_records_still_takes_an_entry_without_any() {
    let dir = TempDir::new().unwrap();
    let _disk = Disk::mount(dir.path(), 160);
    let server = Server::start(dir.path());
    let log = server.open().await;
    for bytes in [1 << 20, 4096, 64] {
        while log.append(INPUT, numbered(0, bytes)).await.is_ok() {}
    }
    append_at_once(&*log, INPUT, 0..1000, 8).await;
    assert!(matches!(
        log.append(INPUT, numbered(0, 64)).await,
        Err(LogError::Full(_))
    ));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root, to mount a disk"]
async fn power_loss_under_load_loses_nothing_acknowledged() {
    let dir = TempDir::new().unwrap();
    let disk = Disk::mount(dir.path(), 2048);
    let mut server = Server::start(dir.path());
    let mut acknowledged = Vec::new();
    for round in 0..10 {
        let log = server.open().await;
        let writers = (0..8).map(|writer| {
            let (log, first) = (log.clone(), (round * 8 + writer) << 32);
            let (partition, size) =
                [(Partition::CONTROL, 300), (INPUT, 30_000)][writer as usize % 2];
            tokio::spawn(async move {
                let mut saved = Vec::new();
                for number in first..first + 1000 {
                    match log.append(partition, numbered(number, size)).await {
                        Ok(offset) => {
                            saved.push((SystemTime::now(), (partition, offset.unwrap(), number)))
                        }
                        Err(_) => break,
                    }
                }
                saved
            })
        });
        let writers = join_all(writers.collect::<Vec<_>>());
        tokio::time::sleep(Duration::from_millis(50 + 30 * round)).await;
        let cut = disk.cut_power();
        let replies = writers.await.into_iter().flat_map(Result::unwrap);
        acknowledged.extend(replies.filter_map(|(at, saved)| (at <= cut).then_some(saved)));
        server.stop().await;
        disk.reboot();
        server.resume();
    }
    let log = server.open().await;
    for partition in [Partition::CONTROL, INPUT] {
        let held = read_all(&*log, partition).await;
        let saved: Vec<_> = acknowledged.iter().filter(|a| a.0 == partition).collect();
        println!(
            "{partition}: {} acknowledged, {} held",
            saved.len(),
            held.len()
        );
        assert!(!saved.is_empty());
        for &(_, offset, number) in saved {
            assert_eq!(held.get(offset as usize), Some(&number));
        }
    }
}

#[tokio::test]
async fn the_reply_to_a_cancelled_append_reaches_no_other_caller() {
    let dir = TempDir::new().unwrap();
    let server = Server::start(dir.path());
    let log = server.open().await;
    let mut reader = log.read(INPUT, 0).await.unwrap();
    for number in (0..200).step_by(2) {
        let append = async {
            log.append(INPUT, numbered(number, 100)).await.unwrap();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            entry = next(&mut reader) => assert_eq!(number_of(&entry.unwrap()), number),
            () = append => {}
        }
        let offset = log.append(INPUT, numbered(number + 1, 100)).await;
        assert_eq!(offset, Ok(Some(number + 1)));
        next(&mut reader).await.unwrap();
    }
}
