/* Preloaded into the lab, it gives each node a machine that can fail: machines.py writes its orders into $MACHINES/N.
   With $JOURNAL set, each change under the node's data folder is noted in $MACHINES/N.journal, for a power cut to take back. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <regex.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PATH = 1024 };

/* As FIELDS in machines.py. `struck` counts the calls that an order has changed. */
static volatile struct { long pid, struck, held, clock_ahead_s, hung, unreadable_from; char unreadable[128]; } *orders;
static char data[PATH], stem[PATH], unreadable[128];
static int journal = -1, kept;

/* A validator of the lab is `validator PLAN N`, and a follower has `--data-dir`. Other processes are left alone. */
__attribute__((constructor)) static void begin(int count, char **words) {
    if (count > 3 && !strcmp(words[1], "validator")) snprintf(data, PATH, "%s/data/%s", words[2], words[3]);
    for (int k = 1; k + 1 < count; k++)
        if (!strcmp(words[k], "--data-dir")) snprintf(data, PATH, "%s", words[k + 1]);
    if (!*data) return;
    snprintf(stem, PATH, "%s%s", getenv("MACHINES"), strrchr(data, '/'));
    int fd = open(stem, O_RDWR | O_CREAT, 0600);
    if (ftruncate(fd, sizeof *orders) || (orders = mmap(0, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) == MAP_FAILED) abort();
    close(fd);
    while (orders->held) usleep(10000);
    orders->pid = getpid();
    strcpy(unreadable, (char *)orders->unreadable);  // That order is for one start.
    *orders->unreadable = 0;
    char path[PATH + 16];
    sprintf(path, "%s.journal", stem);
    if (getenv("JOURNAL")) journal = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
}

static int is_ours(const char *path) { return orders && !strncmp(path, data, strlen(data)) && strchr("/", path[strlen(data)]); }

static void strike(void) { __sync_fetch_and_add(&orders->struck, 1); }

/* Whether `fd` is on the node's disk, once that answers. */
static int on_disk(int fd, char *path) {
    if (!orders || !(orders->hung || *unreadable || journal >= 0)) return 0;
    char link[32];
    sprintf(link, "/proc/self/fd/%d", fd);
    int before = errno, length = readlink(link, path, PATH - 1);
    path[length < 0 ? 0 : length] = 0;
    for (; is_ours(path) && orders->hung; usleep(20000)) strike();
    errno = before;
    return is_ours(path);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (orders && clock == CLOCK_REALTIME && orders->clock_ahead_s) time->tv_sec += orders->clock_ahead_s, strike();
    return result;
}

/* Reads. An offset of -1 is the file's own. */

static int is_unreadable(int fd, long at, long length) {
    char path[PATH];
    regex_t pattern;
    if (!on_disk(fd, path) || !*unreadable || (at < 0 ? lseek(fd, 0, SEEK_CUR) : at) + length <= orders->unreadable_from) return 0;
    if (regcomp(&pattern, unreadable, REG_EXTENDED)) abort();
    int matches = !regexec(&pattern, path + strlen(data), 0, 0, 0);
    regfree(&pattern);
    if (matches) strike(), errno = EIO;
    return matches;
}

ssize_t read(int fd, void *bytes, size_t length) { return is_unreadable(fd, -1, length) ? -1 : syscall(SYS_read, fd, bytes, length); }

ssize_t pread64(int fd, void *bytes, size_t length, off64_t at) {
    return is_unreadable(fd, at, length) ? -1 : syscall(SYS_pread64, fd, bytes, length, at);
}

/* Changes. Each is noted before it is made. */

static void note(const char *format, ...) {
    char *line;
    va_list values;
    va_start(values, format);
    int length = vasprintf(&line, format, values);
    va_end(values);
    if (length < 0 || syscall(SYS_write, journal, line, length) != length) abort();
    free(line);
}

static void note_write(int fd, long at, long length) {
    char path[PATH];
    struct stat file;
    if (!on_disk(fd, path) || journal < 0 || fstat(fd, &file)) return;
    if (at < 0) at = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    unsigned char *old = malloc(length + 1);
    char *hex = calloc(2 * length + 1, 1);
    int reader = at < file.st_size ? open(path, O_RDONLY | O_CLOEXEC) : -1;  // `fd` may be for writing only.
    long had = reader < 0 ? 0 : syscall(SYS_pread64, reader, old, length, at);
    if (reader >= 0) close(reader);
    for (long k = 0; k < 2 * had; k++) hex[k] = "0123456789abcdef"[old[k / 2] >> (k % 2 ? 0 : 4) & 15];
    note("write\t%ld\t%ld\t%ld\t%ld\t%s\n", file.st_ino, at, length, file.st_size, hex);
    free(old), free(hex);
}

ssize_t write(int fd, const void *bytes, size_t length) { return note_write(fd, -1, length), syscall(SYS_write, fd, bytes, length); }

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    return note_write(fd, at, length), syscall(SYS_pwrite64, fd, bytes, length, at);
}

/* A sync covers what was noted before it began, and only if it has ended. */
static int sync_with(long call, int fd) {
    char path[PATH];
    struct stat file;
    int is_noted = on_disk(fd, path) && journal >= 0 && !fstat(fd, &file);
    long began = is_noted ? lseek(journal, 0, SEEK_END) : 0;
    int result = syscall(call, fd);
    if (is_noted && !result) note("sync\t%ld\t%s\t%ld\n", file.st_ino, path, began);
    return result;
}

int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_with(SYS_fsync, fd); }

static int is_journaled(const char *path) { return journal >= 0 && is_ours(path); }

/* Links what is about to lose its name to `copy`, which is empty if there is nothing. */
static char *keep(const char *path, char *copy) {
    sprintf(copy, "%s.kept-%d-%d", stem, getpid(), __sync_fetch_and_add(&kept, 1));
    if (link(path, copy)) *copy = 0;
    return copy;
}

int open64(const char *path, int flags, ...) {
    va_list values;
    va_start(values, flags);
    int mode = va_arg(values, int);
    va_end(values);
    if (flags & O_CREAT && is_journaled(path) && access(path, F_OK)) note("create\t%s\n", path);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int mkdir(const char *path, mode_t mode) {
    if (is_journaled(path) && access(path, F_OK)) note("create\t%s\n", path);
    return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int rename(const char *from, const char *to) {
    char copy[PATH + 32];
    if (is_journaled(to)) note("rename\t%s\t%s\t%s\n", to, keep(to, copy), from);
    return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}

int unlink(const char *path) {
    char copy[PATH + 32];
    if (is_journaled(path)) note("remove\t%s\t%s\n", path, keep(path, copy));
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
