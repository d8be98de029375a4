// wire NAMESPACE:REGION:DELAY_MS:JITTER_MS:LOSS_PERCENT...: joins network namespaces with delay and loss, where the kernel has no netem.
//
// The nth, from 1, gets the device `wire`, and all packets for an address that ends in n. Its values apply to what it sends.
// A line `REGION MS` on its input cuts that region off from the others for so long. It ends with its input.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST = 64, LAST_OF_DESTINATION = 19 };
static const double BETWEEN_REGIONS_MS[3][3] = {{0, 45, 85}, {45, 0, 80}, {85, 80, 0}};

typedef struct Packet {
    struct Packet *next;
    double due_ms;
    int size;
    char bytes[];
} Packet;

static struct { int region; double delay_ms, jitter_ms, loss_percent; } lines[MOST];
static struct { Packet *first, *last; } queues[MOST][MOST];
static struct pollfd devices[MOST + 1];
static int waiting[MOST], count, cut_region;
static double cut_until_ms;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int plug_in(int at, const char *word) {
    char name[64], path[99];
    struct ifreq request = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (sscanf(word, "%63[^:]:%d:%lf:%lf:%lf", name, &lines[at].region, &lines[at].delay_ms,
               &lines[at].jitter_ms, &lines[at].loss_percent) != 5) return -1;
    sprintf(path, "/run/netns/%s", name);
    if (setns(open(path, O_RDONLY), CLONE_NEWNET)) return -1;
    devices[at] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    return ioctl(devices[at].fd, TUNSETIFF, &request);
}

static void take(int from) {
    unsigned char bytes[2048];
    for (int size; (size = read(devices[from].fd, bytes, sizeof bytes)) > LAST_OF_DESTINATION;) {
        int to = bytes[LAST_OF_DESTINATION] - 1;
        if (bytes[0] >> 4 != 4 || to < 0 || to >= count || drand48() * 100 < lines[from].loss_percent) continue;
        if ((lines[from].region == cut_region) != (lines[to].region == cut_region) && now_ms() < cut_until_ms) continue;
        double way_ms = lines[from].delay_ms + drand48() * lines[from].jitter_ms;
        Packet *packet = malloc(sizeof(Packet) + size);
        *packet = (Packet){0, now_ms() + way_ms + BETWEEN_REGIONS_MS[lines[from].region][lines[to].region], size};
        memcpy(packet->bytes, bytes, size);
        *(queues[from][to].first ? &queues[from][to].last->next : &queues[from][to].first) = packet;
        queues[from][to].last = packet;
        waiting[from]++;
    }
}

static void deliver(int from) {
    double now = now_ms();
    for (int to = 0; to < count; to++)
        for (Packet *packet; (packet = queues[from][to].first) && packet->due_ms <= now; free(packet)) {
            queues[from][to].first = packet->next;
            waiting[from]--;
            (void)!write(devices[to].fd, packet->bytes, packet->size);
        }
}

int main(int words, char **word) {
    if ((count = words - 1) > MOST) return fputs("too many namespaces\n", stderr), 2;
    for (int at = 0; at < count; at++)
        if (plug_in(at, word[at + 1])) return perror(word[at + 1]), 2;
    // A busy machine would else add to every delay.
    if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1})) perror("the wire has no priority");
    puts("ready");
    fflush(stdout);
    devices[count] = (struct pollfd){STDIN_FILENO, POLLIN};
    for (;; usleep(250)) {
        poll(devices, count + 1, 0);
        if (devices[count].revents) {
            if (scanf("%d %lf", &cut_region, &cut_until_ms) != 2) return 0;
            cut_until_ms += now_ms();
        }
        for (int at = 0; at < count; at++) {
            if (devices[at].revents) take(at);
            if (waiting[at]) deliver(at);
        }
    }
}
