// Preloaded into a broker: every fsync takes a further 300 ms while the file named by SLOW_FSYNC_FLAG exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
    const char *flag = getenv("SLOW_FSYNC_FLAG");
    if (flag && access(flag, F_OK) == 0) {
        usleep(300 * 1000);
    }
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }

int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
