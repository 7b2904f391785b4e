// What a cold line costs in runs of K, by the order and the kind of requests: lines THREADS
#define _GNU_SOURCE
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#define BYTES (3ul << 30)
#define LINES 256
#define QUERIES 3000
static char *memory; static int run, order, work, hint; static pthread_barrier_t barrier;
static double now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e9 + t.tv_nsec; }
static void *search(void *out) {
    unsigned seed = (long)out + (long)now() + run * 77 + order * 1001 + work + hint * 31, *all = malloc(4 * (QUERIES + 1) * LINES), *firsts = malloc(4 * (QUERIES + 1) * LINES), runs = LINES / run;
    for (int q = 0; q <= QUERIES; q++) {
        static __thread unsigned sheet; if (q % 6 == 0) sheet = rand_r(&seed) % (BYTES / 64 - 40000);
        for (int r = 0; r < runs; r++) {
            unsigned first = sheet + r * (32768 / runs) + rand_r(&seed) % 48;
            // Order 1 takes the last line of every run first.
            // Order 2 goes across the runs, 3 is shuffled, and 4 falls.
            for (int l = 0; l < run; l++) all[q * LINES + (order == 2 ? l * runs + r : order == 4 ? r * run + run - 1 - l : order != 1 ? r * run + l : l == run - 1 ? r : runs + r * (run - 1) + l)] = first + l;
            firsts[q * LINES + r] = order == 4 ? first + run - 1 : first;
        }
        for (int i = 1; order == 3 && i < LINES; i++) { unsigned *a = all + q * LINES + i, *b = all + q * LINES + rand_r(&seed) % (i + 1), t = *a; *a = *b; *b = t; }
    }
    pthread_barrier_wait(&barrier);
    double began = now(); __m256i a = {0}, b = {1}, c = {2};
    for (int q = 0; q < QUERIES - 1; q++) {
        for (int r = 0; r < runs; r++) _mm_prefetch(memory + 64l * firsts[(q + 1) * LINES + r], _MM_HINT_T0);
        for (int i = q * LINES; i < (q + 1) * LINES; i++) {
            char *ahead = memory + 64l * all[i + 64];
            { if (hint == 0) _mm_prefetch(ahead, _MM_HINT_T0); else if (hint == 1) _mm_prefetch(ahead, _MM_HINT_T1); else _mm_prefetch(ahead, _MM_HINT_NTA); }
            __m256i x = _mm256_load_si256((__m256i *)(memory + 64l * all[i]));
            for (int w = 0; w < work; w++) { a = _mm256_add_epi32(a, x); b = _mm256_xor_si256(b, a); c = _mm256_add_epi32(c, x); __asm__ volatile("" : "+x"(a), "+x"(b), "+x"(c)); }
        }
    }
    *(double *)out = (now() - began) / QUERIES / LINES; free(all); free(firsts); return 0;
}
int main(int count, char **words) {
    memory = mmap(0, BYTES, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); madvise(memory, BYTES, MADV_HUGEPAGE); memset(memory, 1, BYTES);
    for (int word = 1; word < count; word++) for (work = 1; work <= 1; work += 20) for (hint = 0; hint < 3; hint += 2) {
        int threads = atoi(words[word]); printf("t%d w%d h%d:", threads, work, hint);
        for (run = 1; run <= 16; run *= 2) {
            double sums[5] = {0}; int orders = run == 1 ? 1 : 5; if (run == 2) continue;
            for (int turn = 0; turn < 3; turn++) for (order = 0; order < orders; order++) {
                pthread_t ids[64]; double times[64]; pthread_barrier_init(&barrier, 0, threads);
                for (int t = 0; t < threads; t++) pthread_create(ids + t, 0, search, times + t);
                for (int t = 0; t < threads; t++) pthread_join(ids[t], 0), sums[order] += times[t] / threads / 3;
            }
            printf(" k%d", run); for (order = 0; order < orders; order++) printf("%c%.1f", order ? '/' : ' ', sums[order]);
        }
        puts("");
    }
}
