// Generates load for a fixed time, with one pinned thread for each task, and prints one JSON object.
//
//   load_generator flood SECONDS FRAMES_PER_SECOND FRAME_FILE FRAME_LENGTH TASK...
//     A task is CPU:DESCRIPTOR:FIRST_FRAME:FRAME_COUNT[,DESCRIPTOR:FIRST_FRAME:FRAME_COUNT...]. It writes frames of the file
//     to each TAP queue in turn. A rate of 0 is unlimited.
//   load_generator stream|request|connect SECONDS PORT CLIENT_NAMESPACE_FILE TASK...
//     A task is CLIENT_CPU:SERVER_CPU:SERVER_ADDRESS:SERVER_NAMESPACE_FILE. It uses PORT plus its index.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MAX_TASK_COUNT = 64, MAX_QUEUE_COUNT = 32, MAX_SAMPLE_COUNT = 1 << 20, STREAM_BUFFER_SIZE = 128 << 10 };
enum mode { FLOOD, STREAM, REQUEST, CONNECT };

struct task {
    _Alignas(128) atomic_long count;
    int cpu, server_cpu, listener, queue_count;
    struct sockaddr_in address;
    struct { int descriptor, first_frame, frame_count; } queues[MAX_QUEUE_COUNT];
};

static struct task tasks[MAX_TASK_COUNT];
static enum mode mode;
static const char *frames;
static long frame_length, frames_per_second, samples_ns[MAX_SAMPLE_COUNT];

static long read_clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

static long require_success(long result, const char *operation) {
    if (result < 0) err(1, "%s", operation);
    return result;
}

static void pin_thread(int cpu) {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(cpu, &cpus);
    require_success(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
}

static void enter_namespace(const char *path) {
    require_success(setns(require_success(open(path, O_RDONLY), path), CLONE_NEWNET), "setns");
}

static void *write_frames(void *argument) {
    struct task *task = argument;
    pin_thread(task->cpu);
    for (long round = 0, start_ns = read_clock_ns();; round++) {
        while (frames_per_second && round % 16 == 0 && round * 1e9 / frames_per_second > read_clock_ns() - start_ns)
            usleep(50);
        for (int index = 0; index < task->queue_count; index++) {
            long frame_index = task->queues[index].first_frame + round % task->queues[index].frame_count;
            if (write(task->queues[index].descriptor, frames + frame_index * frame_length, frame_length) > 0)
                atomic_store_explicit(&task->count, task->count + 1, memory_order_relaxed);
        }
    }
    return NULL;
}

// The server closes first, so that the client's ports do not run out.
static void *serve_connections(void *argument) {
    struct task *task = argument;
    char *buffer = calloc(STREAM_BUFFER_SIZE, 1);
    pin_thread(task->server_cpu);
    for (;;) {
        int connection = require_success(accept(task->listener, NULL, NULL), "accept");
        if (mode == STREAM)
            while (send(connection, buffer, STREAM_BUFFER_SIZE, MSG_NOSIGNAL) > 0) {}
        else
            while (read(connection, buffer, 1) == 1 && write(connection, buffer, 1) == 1 && mode == REQUEST) {}
        close(connection);
    }
    return NULL;
}

static void *run_client(void *argument) {
    struct task *task = argument;
    char *buffer = calloc(STREAM_BUFFER_SIZE, 1);
    pin_thread(task->cpu);
    for (;;) {
        int connection = require_success(socket(AF_INET, SOCK_STREAM, 0), "socket");
        require_success(connect(connection, (struct sockaddr *)&task->address, sizeof task->address), "connect");
        while (mode == STREAM) task->count += require_success(read(connection, buffer, STREAM_BUFFER_SIZE), "read");
        do {
            long start_ns = read_clock_ns();
            if (write(connection, buffer, 1) != 1 || read(connection, buffer, 1) != 1) err(1, "a request failed");
            if (task == tasks) samples_ns[task->count % MAX_SAMPLE_COUNT] = read_clock_ns() - start_ns;
            task->count++;
        } while (mode == REQUEST);
        require_success(read(connection, buffer, 1), "read");
        close(connection);
    }
    return NULL;
}

static void parse_flood_task(struct task *task, char *text) {
    task->cpu = strtol(text, &text, 10);
    for (int length; *text && task->queue_count < MAX_QUEUE_COUNT; text += length, task->queue_count++) {
        typeof(task->queues[0]) *queue = &task->queues[task->queue_count];
        if (sscanf(text, "%*c%d:%d:%d%n", &queue->descriptor, &queue->first_frame, &queue->frame_count, &length) != 3)
            errx(2, "invalid queue: %s", text);
    }
}

static void open_listener(struct task *task, const char *text, int port) {
    char address[16], namespace_file[256];
    if (sscanf(text, "%d:%d:%15[0-9.]:%255s", &task->cpu, &task->server_cpu, address, namespace_file) != 4)
        errx(2, "invalid task: %s", text);
    task->address = (struct sockaddr_in){AF_INET, htons(port), {inet_addr(address)}, {0}};
    enter_namespace(namespace_file);
    task->listener = require_success(socket(AF_INET, SOCK_STREAM, 0), "socket");
    require_success(bind(task->listener, (struct sockaddr *)&task->address, sizeof task->address), "bind");
    require_success(listen(task->listener, 1024), "listen");
}

static int compare_samples(const void *left, const void *right) {
    return (*(const long *)left > *(const long *)right) - (*(const long *)left < *(const long *)right);
}

int main(int argument_count, char **arguments) {
    static const char *const mode_names[] = {"flood", "stream", "request", "connect"};
    while (mode <= CONNECT && (argument_count < 6 || strcmp(arguments[1], mode_names[mode]) != 0)) mode++;
    int first_task = mode == FLOOD ? 6 : 5, task_count = argument_count - first_task;
    if (mode > CONNECT || task_count < 1 || task_count > MAX_TASK_COUNT) errx(2, "the usage is in load_generator.c");
    for (int index = 0; index < task_count; index++) {
        if (mode == FLOOD) parse_flood_task(&tasks[index], arguments[first_task + index]);
        else open_listener(&tasks[index], arguments[first_task + index], atoi(arguments[3]) + index);
    }
    if (mode == FLOOD) {
        int file = require_success(open(arguments[4], O_RDONLY), arguments[4]);
        frames = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
        if (frames == MAP_FAILED) err(1, "mmap");
        frames_per_second = atol(arguments[3]), frame_length = atol(arguments[5]);
    } else {
        enter_namespace(arguments[4]);
    }

    long start_ns = read_clock_ns(), total_count = 0;
    for (int index = 0; index < task_count; index++) {
        pthread_t thread;
        if ((mode != FLOOD && pthread_create(&thread, NULL, serve_connections, &tasks[index]) != 0) ||
            pthread_create(&thread, NULL, mode == FLOOD ? write_frames : run_client, &tasks[index]) != 0)
            errx(1, "cannot start a thread");
    }
    usleep(atof(arguments[2]) * 1e6);
    for (int index = 0; index < task_count; index++) total_count += tasks[index].count;
    double rate = total_count * 1e9 / (read_clock_ns() - start_ns);
    long sample_count = mode != REQUEST ? 0 : tasks[0].count < MAX_SAMPLE_COUNT ? tasks[0].count : MAX_SAMPLE_COUNT;
    qsort(samples_ns, sample_count, sizeof *samples_ns, compare_samples);
    printf("{\"rate\": %.0f, \"median_ns\": %ld}\n", rate, samples_ns[sample_count / 2]);
}
