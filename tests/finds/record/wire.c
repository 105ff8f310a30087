// A link with real delay and loss for TCP, within one network namespace: wire ONE_WAY_MS. Each line on stdin sets the loss in percent.
// A packet from 10.8.x to 10.9.y comes back from 10.9.x to 10.8.y, which leaves its checksums as they are.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define ROOM 32768
static struct { double due; int len; unsigned char bytes[1600]; } queue[ROOM];

static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

int main(int count, char **words) {
    double delay = atof(words[1]) / 1000, loss = 0;
    struct ifreq request = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (tun < 0 || ioctl(tun, TUNSETIFF, &request)) return perror("tun"), 2;
    puts("ready"), fflush(stdout);
    for (unsigned long first = 0, end = 0;;) {
        double wait = first == end ? 1 : queue[first % ROOM].due - now();
        struct timespec span = {0, wait < 0 ? 0 : wait > 0.5 ? 5e8 : wait * 1e9};
        struct pollfd files[] = {{tun, POLLIN}, {0, POLLIN}};
        ppoll(files, 2, &span, NULL);
        char line[64] = {0};
        if (files[1].revents && read(0, line, 63) <= 0) return 0;
        if (line[0]) loss = atof(line) / 100;
        for (int len; end - first < ROOM && (len = read(tun, queue[end % ROOM].bytes, 1600)) > 0;) {
            unsigned char *bytes = queue[end % ROOM].bytes;
            if (bytes[0] >> 4 != 4 || bytes[13] != 8 || bytes[17] != 9 || drand48() < loss) continue;
            bytes[13] = 9, bytes[17] = 8, queue[end % ROOM].len = len, queue[end++ % ROOM].due = now() + delay;
        }
        for (; first < end && queue[first % ROOM].due <= now(); first++)
            if (write(tun, queue[first % ROOM].bytes, queue[first % ROOM].len) < 0) perror("write");
    }
}
