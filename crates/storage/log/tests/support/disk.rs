//! A small ext4 file system on a loop device, which can fill up and lose power.

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use tempfile::NamedTempFile;

use super::run;

/// `EXT4_IOC_SHUTDOWN` with `NOLOGFLUSH`: nothing more reaches the device, not even the journal.
const CUT_POWER: &str = "import fcntl, os, struct, sys, time
disk, flags, now = os.open(sys.argv[1], os.O_RDONLY), struct.pack('I', 2), time.time_ns()
fcntl.ioctl(disk, 0x8004587D, flags)
print(now, end='')";

pub struct Disk {
    image: NamedTempFile,
    at: PathBuf,
}

impl Disk {
    /// Needs Linux, root and a loop device. A test fails without them.
    pub fn mount(at: &Path, mebibytes: u64) -> Self {
        let disk = Self {
            image: NamedTempFile::new().unwrap(),
            at: at.to_owned(),
        };
        disk.image.as_file().set_len(mebibytes << 20).unwrap();
        std::fs::create_dir_all(at).unwrap();
        let mut format = Command::new("mkfs.ext4");
        run(format.args(["-q", "-m0", "-b4096"]).arg(disk.image.path()));
        run(&mut disk.mount_command());
        std::fs::remove_dir(at.join("lost+found")).unwrap();
        disk
    }

    /// From now on every write fails, and whatever was not fsynced is gone.
    ///
    /// Returns the instant of the cut, after which a real machine would say no more. Here the process
    /// lives on, and Linux can report success for an fsync that the cut has interrupted.
    pub fn cut_power(&self) -> SystemTime {
        let mut command = Command::new("python3");
        let output = command
            .args(["-c", CUT_POWER])
            .arg(&self.at)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let nanos = String::from_utf8(output.stdout).unwrap().parse().unwrap();
        SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos)
    }

    pub fn reboot(&self) {
        // The server's threads may take a moment to close their files.
        let unmount = r#"for _ in $(seq 100); do umount "$0" && exit; sleep 0.1; done; false"#;
        run(Command::new("sh").args(["-c", unmount]).arg(&self.at));
        // A mount namespace that any process made meanwhile keeps the dead file system alive, and
        // mounting the same file would bring that back. So the image becomes a new file.
        let renew = r#"cp --sparse=always "$0" "$0.new" && mv "$0.new" "$0""#;
        run(Command::new("sh")
            .args(["-c", renew])
            .arg(self.image.path()));
        run(&mut self.mount_command());
    }

    fn mount_command(&self) -> Command {
        let mut command = Command::new("mount");
        command.arg("-oloop").arg(self.image.path()).arg(&self.at);
        command
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("-l").arg(&self.at).output();
    }
}
