// Adds the seconds in the file CLOCK_OFFSET_FILE to the wall clock, and to the kernel's dates on packets.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long none; static volatile long *offset = &none;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    if (file >= 0) { offset = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0); close(file); }
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = real ? real(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (!outcome && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *offset;
    return outcome;
}
ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t outcome = syscall(SYS_recvmsg, socket, message, flags);
    if (outcome >= 0) for (struct cmsghdr *c = CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c))
        if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMP) ((struct timeval *)CMSG_DATA(c))->tv_sec += *offset;
    return outcome;
}
