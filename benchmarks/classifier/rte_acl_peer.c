/* Times DPDK's rte_acl on one core. compare.py compiles and drives this program.
 *
 * Usage: rte_acl_peer MAX_SIZE_MB separate|combined RULE_FILE...
 *
 * MAX_SIZE_MB is rte_acl_config.max_size: 0 gives the smallest tries, a large value gives fewer tries.
 * "separate" builds one context per rule file; "combined" builds one, with the file's index as a sixth field.
 * After the build, it prints one JSON line. It then reads requests from standard input, each as three lines (trace
 * file, matches file, duration in ms), and answers each with the rate of the fastest instruction set.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <sched.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

#include <rte_acl.h>
#include <rte_eal.h>
#include <rte_malloc.h>

enum { BATCH_SIZE = 64, MAX_POLICIES = 64, MAX_RULES = 1 << 17, MAX_HEADERS = 1 << 22, MAX_PASSES = 1 << 12 };
enum { FIRST_BYTE, SOURCE, DESTINATION, SOURCE_PORT, DESTINATION_PORT, PROTOCOL_WORD, MAX_FIELDS };

static const size_t HUGE_PAGE_BYTES = 2ul << 20;
static const size_t HEAP_BYTES = 1280ul << 20;

/* In network byte order. */
struct packet {
	uint32_t source, destination;
	uint16_t source_port, destination_port;
	uint8_t policy_index, padding[2], protocol;
};

RTE_ACL_RULE_DEF(rule, MAX_FIELDS);

static struct rte_acl_ctx *contexts[MAX_POLICIES];
static unsigned policy_count, context_count;
static bool is_combined;
static struct packet packets[MAX_HEADERS];
/* The 1-based matching line, or 0. */
static uint32_t results[MAX_HEADERS];

static double read_seconds(void)
{
	struct timespec time;
	clock_gettime(CLOCK_MONOTONIC, &time);
	return time.tv_sec + time.tv_nsec / 1e9;
}

static FILE *open_file(const char *path, const char *mode)
{
	FILE *file = fopen(path, mode);
	if (!file)
		err(1, "%s", path);
	return file;
}

/* Starts DPDK with a heap on transparent huge pages, which needs no privileges. Returns the heap's socket id. */
static int start_dpdk(void)
{
	char core[16];
	snprintf(core, sizeof core, "%d", sched_getcpu());
	char *arguments[] = {"rte_acl_peer", "-l", core, "-m", "32", "--no-huge", "--no-pci", "--no-shconf",
		"--no-telemetry", "--log-level=3", "--force-max-simd-bitwidth=512"};
	char *heap = aligned_alloc(HUGE_PAGE_BYTES, HEAP_BYTES);
	if (!heap || madvise(heap, HEAP_BYTES, MADV_HUGEPAGE))
		err(1, "cannot allocate %zu bytes on huge pages", HEAP_BYTES);
	if (rte_eal_init(RTE_DIM(arguments), arguments) < 0 || rte_malloc_heap_create("tries") ||
		rte_malloc_heap_memory_add("tries", heap, HEAP_BYTES, NULL, 0, HUGE_PAGE_BYTES))
		errx(1, "cannot start DPDK");
	return rte_malloc_heap_get_socket("tries");
}

static void add_rules(struct rte_acl_ctx *context, const char *path, uint8_t policy_index)
{
	FILE *file = open_file(path, "r");
	char line[256], addresses[2][16];
	for (uint32_t line_number = 1; fgets(line, sizeof line, file); line_number++) {
		struct rule rule = {.data = {.category_mask = 1, .priority = MAX_RULES - line_number, .userdata = line_number}};
		struct rte_acl_field *field = rule.field;
		if (sscanf(line, "@%15[0-9.]/%u %15[0-9.]/%u %hu : %hu %hu : %hu %x/%x", addresses[0],
			    &field[SOURCE].mask_range.u32, addresses[1], &field[DESTINATION].mask_range.u32,
			    &field[SOURCE_PORT].value.u16, &field[SOURCE_PORT].mask_range.u16,
			    &field[DESTINATION_PORT].value.u16, &field[DESTINATION_PORT].mask_range.u16,
			    &field[PROTOCOL_WORD].value.u32, &field[PROTOCOL_WORD].mask_range.u32) != 10)
			errx(1, "%s: line %u is not a ClassBench filter", path, line_number);
		field[SOURCE].value.u32 = inet_network(addresses[0]);
		field[DESTINATION].value.u32 = inet_network(addresses[1]);
		field[FIRST_BYTE].value.u8 = is_combined ? policy_index : field[PROTOCOL_WORD].value.u32;
		field[FIRST_BYTE].mask_range.u8 = is_combined ? 0xff : field[PROTOCOL_WORD].mask_range.u32;
		if (rte_acl_add_rules(context, (struct rte_acl_rule *)&rule, 1))
			errx(1, "%s: rte_acl_add_rules refused line %u", path, line_number);
	}
	fclose(file);
}

static void build_contexts(char **paths, size_t max_size)
{
	const size_t first_offset = is_combined ? offsetof(struct packet, policy_index) : offsetof(struct packet, protocol);
	const struct rte_acl_config config = {
		.num_categories = 1,
		.num_fields = is_combined ? MAX_FIELDS : PROTOCOL_WORD,
		.max_size = max_size,
		.defs = {
			{RTE_ACL_FIELD_TYPE_BITMASK, 1, FIRST_BYTE, 0, first_offset},
			{RTE_ACL_FIELD_TYPE_MASK, 4, SOURCE, 1, offsetof(struct packet, source)},
			{RTE_ACL_FIELD_TYPE_MASK, 4, DESTINATION, 2, offsetof(struct packet, destination)},
			{RTE_ACL_FIELD_TYPE_RANGE, 2, SOURCE_PORT, 3, offsetof(struct packet, source_port)},
			{RTE_ACL_FIELD_TYPE_RANGE, 2, DESTINATION_PORT, 3, offsetof(struct packet, destination_port)},
			{RTE_ACL_FIELD_TYPE_BITMASK, 4, PROTOCOL_WORD, 4, offsetof(struct packet, policy_index)},
		}};
	int socket_id = start_dpdk();
	for (unsigned index = 0; index < policy_count; index++) {
		if (index < context_count) {
			char name[RTE_ACL_NAMESIZE];
			snprintf(name, sizeof name, "policy-%u", index);
			struct rte_acl_param parameters = {name, socket_id, RTE_ACL_RULE_SZ(config.num_fields), MAX_RULES};
			if (!(contexts[index] = rte_acl_create(&parameters)))
				errx(1, "rte_acl_create failed for %s", paths[index]);
		}
		add_rules(contexts[index % context_count], paths[index], index);
	}
	struct rte_malloc_socket_stats before, after;
	rte_malloc_get_socket_stats(socket_id, &before);
	double start = read_seconds();
	for (unsigned index = 0; index < context_count; index++) {
		int status = rte_acl_build(contexts[index], &config);
		if (status)
			errx(1, "rte_acl_build failed for %s: %s", paths[index], strerror(-status));
	}
	double build_ms = (read_seconds() - start) * 1e3;
	rte_malloc_get_socket_stats(socket_id, &after);
	printf("{\"build_ms\": %.2f, \"index_bytes\": %zu}\n", build_ms, after.heap_allocsz_bytes - before.heap_allocsz_bytes);
}

static size_t read_trace(const char *path)
{
	FILE *file = open_file(path, "r");
	size_t count = 0;
	for (char line[256]; fgets(line, sizeof line, file); count++) {
		struct packet packet = {0};
		if (count == MAX_HEADERS ||
			sscanf(line, "%u %u %hu %hu %hhu %hhu", &packet.source, &packet.destination, &packet.source_port,
				&packet.destination_port, &packet.protocol, &packet.policy_index) < 5 ||
			packet.policy_index >= policy_count)
			errx(1, "%s: line %zu is invalid or beyond %d headers", path, count + 1, MAX_HEADERS);
		packet.source = htonl(packet.source);
		packet.destination = htonl(packet.destination);
		packet.source_port = htons(packet.source_port);
		packet.destination_port = htons(packet.destination_port);
		packets[count] = packet;
	}
	fclose(file);
	return count;
}

/* A call to rte_acl takes one context, so a batch of several contexts is first grouped by context. */
static void classify_batch(size_t start, size_t count, enum rte_acl_classify_alg algorithm)
{
	static const uint8_t *groups[MAX_POLICIES][BATCH_SIZE];
	if (context_count == 1) {
		for (size_t index = 0; index < count; index++)
			groups[0][index] = (const uint8_t *)&packets[start + index];
		rte_acl_classify_alg(contexts[0], groups[0], &results[start], count, 1, algorithm);
		return;
	}
	uint8_t group_sizes[MAX_POLICIES] = {0};
	for (const struct packet *packet = &packets[start]; packet < &packets[start + count]; packet++)
		groups[packet->policy_index][group_sizes[packet->policy_index]++] = (const uint8_t *)packet;
	for (unsigned group = 0; group < context_count; group++) {
		uint32_t group_results[BATCH_SIZE];
		if (group_sizes[group])
			rte_acl_classify_alg(contexts[group], groups[group], group_results, group_sizes[group], 1, algorithm);
		for (unsigned index = 0; index < group_sizes[group]; index++)
			results[(const struct packet *)groups[group][index] - packets] = group_results[index];
	}
}

static int compare_seconds(const void *left, const void *right)
{
	double difference = *(const double *)left - *(const double *)right;
	return (difference > 0) - (difference < 0);
}

/* Returns the packets per second of the median pass. */
static double measure_rate(size_t packet_count, enum rte_acl_classify_alg algorithm, double duration)
{
	double pass_seconds[MAX_PASSES], deadline = read_seconds() + duration;
	size_t pass_count = 0;
	do {
		double pass_start = read_seconds();
		for (size_t start = 0; start < packet_count; start += BATCH_SIZE)
			classify_batch(start, RTE_MIN((size_t)BATCH_SIZE, packet_count - start), algorithm);
		pass_seconds[pass_count++] = read_seconds() - pass_start;
	} while (pass_count < 3 || (pass_count < MAX_PASSES && read_seconds() < deadline));
	qsort(pass_seconds, pass_count, sizeof(double), compare_seconds);
	return packet_count / pass_seconds[pass_count / 2];
}

static void serve_request(const char *trace_path, const char *matches_path, double duration)
{
	static const char *const names[] = {[RTE_ACL_CLASSIFY_SCALAR] = "scalar", [RTE_ACL_CLASSIFY_SSE] = "sse",
		[RTE_ACL_CLASSIFY_AVX2] = "avx2", [RTE_ACL_CLASSIFY_NEON] = "neon",
		[RTE_ACL_CLASSIFY_AVX512X16] = "avx512x16", [RTE_ACL_CLASSIFY_AVX512X32] = "avx512x32"};
	/* An algorithm that once reaches less than half of the best rate is not measured again. */
	static bool is_excluded[RTE_DIM(names)];
	size_t packet_count = read_trace(trace_path), best_algorithm = 0;
	double rates[RTE_DIM(names)] = {0};
	for (size_t algorithm = 0; algorithm < RTE_DIM(names); algorithm++) {
		if (!names[algorithm] || is_excluded[algorithm] || rte_acl_set_ctx_classify(contexts[0], algorithm))
			continue;
		rates[algorithm] = measure_rate(packet_count, algorithm, duration);
		if (rates[algorithm] > rates[best_algorithm])
			best_algorithm = algorithm;
	}
	double best_rate = rates[best_algorithm];
	for (size_t algorithm = 0; algorithm < RTE_DIM(names); algorithm++)
		is_excluded[algorithm] = rates[algorithm] < best_rate / 2;
	FILE *file = open_file(matches_path, "w");
	for (size_t index = 0; index < packet_count; index++)
		fprintf(file, "%d\n", (int)results[index] - 1);
	if (fclose(file))
		err(1, "%s", matches_path);
	printf("{\"packets_per_second\": %.0f, \"instruction_set\": \"%s\"}\n", best_rate, names[best_algorithm]);
}

int main(int argument_count, char **arguments)
{
	if (argument_count < 4 || argument_count > 3 + MAX_POLICIES)
		errx(2, "usage: rte_acl_peer MAX_SIZE_MB separate|combined RULE_FILE... (at most %d files)", MAX_POLICIES);
	setlinebuf(stdout);
	is_combined = strcmp(arguments[2], "combined") == 0;
	policy_count = argument_count - 3;
	context_count = is_combined ? 1 : policy_count;
	build_contexts(&arguments[3], strtoul(arguments[1], NULL, 10) << 20);

	char trace_path[4096], matches_path[4096];
	for (double duration_ms; scanf(" %4095[^\n] %4095[^\n] %lf", trace_path, matches_path, &duration_ms) == 3;)
		serve_request(trace_path, matches_path, duration_ms / 1e3);
	return 0;
}
