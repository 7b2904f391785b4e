// Adds the three numbers of seconds in the file CLOCK_SHIFT to the monotonic clock, the wall clock and the boot clock.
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
    seconds = mmap(0, 3 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) start();
    int outcome = real(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += seconds[0];
    if (clock == CLOCK_REALTIME) time->tv_sec += seconds[1];
    if (clock == CLOCK_BOOTTIME) time->tv_sec += seconds[2];
    return outcome;
}
// Nodes set their timers to readings of the boot clock. A time of zero stops one.
int timer_settime(timer_t timer, int flags, const struct itimerspec *new, struct itimerspec *old) {
    struct itimerspec unshifted = *new;
    if (unshifted.it_value.tv_sec) unshifted.it_value.tv_sec -= seconds[2];
    return ((typeof(timer_settime) *)dlsym(RTLD_NEXT, "timer_settime"))(timer, flags, &unshifted, old);
}
