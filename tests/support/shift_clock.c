// Preloaded into one process, this shifts its clocks by the two counts of nanoseconds that the file
// $CLOCK_SHIFTS holds at the moment: first for the time of day, then for the steady clock.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *shifts;

__attribute__((constructor)) static void map_shifts(void) {
    int file = open(getenv("CLOCK_SHIFTS"), O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, 2 * sizeof *shifts, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    shifts = mapped;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && shifts && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC)) {
        const int64_t second = 1000000000;
        int64_t shifted = time->tv_sec * second + time->tv_nsec + shifts[clock == CLOCK_MONOTONIC];
        *time = (struct timespec){shifted / second, shifted % second};
    }
    return result;
}
