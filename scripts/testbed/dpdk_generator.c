// Replays a file of 64-byte frames into DPDK's port 0 at a set rate, which testpmd cannot do.
//
// Usage: dpdk_generator EAL_OPTIONS -- TRACE_FILE QUEUE_SIZE
// Each input line is "PACKETS_PER_S DURATION_S". Its answer is "OFFERED_COUNT SENT_COUNT", and then a prompt. As on a
// wire, a frame that finds the ring full is lost.

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

#include <rte_cycles.h>
#include <rte_ethdev.h>

enum {
    FRAME_LENGTH = 64,
    BATCH_SIZE = 32,
    // After a stall of the generator itself, it sends at most this many overdue batches. The others are never offered.
    MAX_OVERDUE_BATCHES = 4,
};

// Each frame keeps one reference, so sending it copies nothing.
struct trace {
    struct rte_mbuf **frames;
    size_t frame_count, next_index;
};

static void check_step(int is_successful, const char *step) {
    if (!is_successful) rte_exit(EXIT_FAILURE, "cannot %s\n", step);
}

static struct rte_mempool *create_pool(const char *name, unsigned buffer_count, uint16_t buffer_size) {
    struct rte_mempool *pool = rte_pktmbuf_pool_create(name, buffer_count, 0, 0, buffer_size, SOCKET_ID_ANY);
    check_step(pool != NULL, "create a buffer pool");
    return pool;
}

static struct trace read_trace(const char *path) {
    struct stat status;
    FILE *file = fopen(path, "rb");
    check_step(file != NULL && fstat(fileno(file), &status) == 0, "open TRACE_FILE");
    size_t frame_count = status.st_size / FRAME_LENGTH / BATCH_SIZE * BATCH_SIZE;
    struct rte_mempool *pool = create_pool("trace", frame_count, RTE_PKTMBUF_HEADROOM + FRAME_LENGTH);
    struct rte_mbuf **frames = calloc(frame_count, sizeof *frames);
    check_step(frames != NULL && rte_pktmbuf_alloc_bulk(pool, frames, frame_count) == 0, "allocate the trace");
    for (size_t index = 0; index < frame_count; index++) {
        check_step(fread(rte_pktmbuf_append(frames[index], FRAME_LENGTH), FRAME_LENGTH, 1, file), "read TRACE_FILE");
    }
    fclose(file);
    return (struct trace){.frames = frames, .frame_count = frame_count};
}

static void start_port(uint16_t queue_size) {
    struct rte_mempool *pool = create_pool("receive", 2 * queue_size, RTE_MBUF_DEFAULT_BUF_SIZE);
    check_step(rte_eth_dev_configure(0, 1, 1, &(struct rte_eth_conf){0}) == 0, "configure port 0");
    check_step(rte_eth_rx_queue_setup(0, 0, queue_size, SOCKET_ID_ANY, NULL, pool) == 0, "create the receive queue");
    check_step(rte_eth_tx_queue_setup(0, 0, queue_size, SOCKET_ID_ANY, NULL) == 0, "create the transmit queue");
    check_step(rte_eth_dev_start(0) == 0, "start port 0");
}

static uint16_t send_batch(struct trace *trace) {
    struct rte_mbuf **batch = &trace->frames[trace->next_index];
    trace->next_index = (trace->next_index + BATCH_SIZE) % trace->frame_count;
    for (unsigned index = 0; index < BATCH_SIZE; index++) {
        rte_mbuf_refcnt_update(batch[index], 1);
        // The write takes the frame out of the receiver's cache, where a new frame would not be either.
        volatile uint8_t *first_byte = rte_pktmbuf_mtod(batch[index], uint8_t *);
        *first_byte = *first_byte;
    }
    uint16_t sent_count = rte_eth_tx_burst(0, 0, batch, BATCH_SIZE);
    rte_pktmbuf_free_bulk(batch + sent_count, BATCH_SIZE - sent_count);
    return sent_count;
}

static void offer_frames(struct trace *trace, double packets_per_s, double duration_s) {
    uint64_t interval = rte_get_tsc_hz() / packets_per_s * BATCH_SIZE, due_time = rte_rdtsc();
    uint64_t end_time = due_time + (uint64_t)(duration_s * rte_get_tsc_hz()), offered_count = 0, sent_count = 0;
    for (uint64_t now = due_time; now < end_time; now = rte_rdtsc()) {
        if (now >= due_time) {
            sent_count += send_batch(trace);
            offered_count += BATCH_SIZE;
            due_time = RTE_MAX(due_time + interval, now - MAX_OVERDUE_BATCHES * interval);
        }
    }
    printf("%" PRIu64 " %" PRIu64 "\n", offered_count, sent_count);
}

int main(int argument_count, char **arguments) {
    int parsed_count = rte_eal_init(argument_count, arguments);
    check_step(parsed_count >= 0 && argument_count - parsed_count == 3, "parse EAL_OPTIONS -- TRACE_FILE QUEUE_SIZE");
    struct trace trace = read_trace(arguments[parsed_count + 1]);
    start_port(atoi(arguments[parsed_count + 2]));
    double packets_per_s, duration_s;
    while (printf("generator> ") > 0 && scanf("%lf %lf", &packets_per_s, &duration_s) == 2) {
        offer_frames(&trace, packets_per_s, duration_s);
    }
    return EXIT_SUCCESS;
}
