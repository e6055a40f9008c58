// Sends frame templates from every CPU, and records what arrives. frame_flood.py defines the shared file.
//
// Usage: frame_flood FILE TEMPLATE_COUNT THREAD_COUNT DESCRIPTOR...
// The descriptors are pairs of a TAP and a packet socket. A frame that is sent on one arrives on the other.
#define _GNU_SOURCE
#include <pthread.h>
#include <fcntl.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MAX_DESCRIPTOR_COUNT = 64, BATCH_SIZE = 32, MARKER = 0x666c6f6f };

struct template {
    _Atomic uint64_t last_delivered_ns, sent_count, delivered_count;
    uint32_t descriptor_index, length;
    uint8_t bytes[128];
};

// The end of each frame. `sent_ns` is read before the frame is sent.
struct trailer {
    uint32_t marker, template_index;
    uint64_t sent_ns;
};

static struct template *templates;
static int descriptors[MAX_DESCRIPTOR_COUNT], descriptor_count, template_count, thread_count;

static void send_frame(uint32_t template_index) {
    struct template *template = &templates[template_index];
    uint8_t bytes[sizeof template->bytes];
    struct timespec now;
    memcpy(bytes, template->bytes, sizeof bytes);
    clock_gettime(CLOCK_MONOTONIC, &now);
    struct trailer trailer = {MARKER, template_index, now.tv_sec * 1000000000ull + now.tv_nsec};
    memcpy(bytes + template->length - sizeof trailer, &trailer, sizeof trailer);
    template->sent_count += write(descriptors[template->descriptor_index], bytes, template->length) > 0;
}

static void record_frames(int descriptor_index) {
    uint8_t bytes[2048];
    struct trailer trailer;
    for (ssize_t length; (length = read(descriptors[descriptor_index], bytes, sizeof bytes)) >= (ssize_t)sizeof trailer;) {
        memcpy(&trailer, bytes + length - sizeof trailer, sizeof trailer);
        if (trailer.marker != MARKER) continue;
        struct template *template = &templates[trailer.template_index];
        if ((int)template->descriptor_index != (descriptor_index ^ 1)) abort();
        template->delivered_count++;
        uint64_t last_ns = template->last_delivered_ns;
        while (last_ns < trailer.sent_ns &&
               !atomic_compare_exchange_weak(&template->last_delivered_ns, &last_ns, trailer.sent_ns)) {}
    }
}

static void *run_thread(void *argument) {
    int thread_index = (int)(intptr_t)argument, remaining_count = thread_index;
    cpu_set_t allowed, own;
    sched_getaffinity(0, sizeof allowed, &allowed);
    CPU_ZERO(&own);
    for (int cpu = 0; cpu < CPU_SETSIZE; cpu++)
        if (CPU_ISSET(cpu, &allowed) && remaining_count-- == 0) CPU_SET(cpu, &own);
    sched_setaffinity(0, sizeof own, &own);
    for (uint32_t index = template_count / thread_count * thread_index;;) {
        for (int count = 0; count < BATCH_SIZE; count++) send_frame(index = (index + 1) % template_count);
        for (int descriptor_index = 0; descriptor_index < descriptor_count; descriptor_index++)
            record_frames(descriptor_index);
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    template_count = atoi(arguments[2]), thread_count = atoi(arguments[3]);
    templates = mmap(NULL, template_count * sizeof *templates, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
    if (templates == MAP_FAILED || argument_count - 4 > MAX_DESCRIPTOR_COUNT) return 1;
    for (int index = 4; index < argument_count; index++) descriptors[descriptor_count++] = atoi(arguments[index]);
    for (intptr_t index = 0; index < thread_count; index++) {
        pthread_t thread;
        pthread_create(&thread, NULL, run_thread, (void *)index);
    }
    pause();
}
