/* Preloaded into one process, to stand in for a fault of its machine.
 *
 * While the file STALL_FLAG exists, syncs and positioned reads wait, for files whose paths contain STALL_IN.
 * CLOCK_ERROR is added to the wall clock, in seconds. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void stall(int fd) {
    char link[64], path[4096] = {0}, *flag = getenv("STALL_FLAG");
    if (!flag || access(flag, F_OK)) return;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("STALL_IN"))) return;
    while (!access(flag, F_OK)) usleep(20000);
}

int fsync(int fd) { return stall(fd), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return stall(fd), syscall(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *to, size_t length, off64_t at) { return stall(fd), syscall(SYS_pread64, fd, to, length, at); }

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock, now);
    if (!status && clock == CLOCK_REALTIME && getenv("CLOCK_ERROR")) now->tv_sec += atol(getenv("CLOCK_ERROR"));
    return status;
}
