// Adds the two numbers of seconds in the file CLOCK_SHIFT to the monotonic clock and to the wall clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *seconds;
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    seconds = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) start();
    int outcome = real(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += seconds[0];
    if (clock == CLOCK_REALTIME) time->tv_sec += seconds[1];
    return outcome;
}
