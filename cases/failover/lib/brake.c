// brake FILE COMMAND... runs a command whose synced writes can be slowed. The command keeps this process's ID.
// brake FILE inject=MICROSECONDS slows each by so much, until this process ends.
//
// strace would also stop the command twice at every other system call. On a busy host that alone starves a node.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int listener, setting;

// The delay counts while its file is locked.
static long delay(void) {
    long microseconds = 0;
    if (flock(setting, LOCK_SH | LOCK_NB) == 0) {
        flock(setting, LOCK_UN);
    } else if (pread(setting, &microseconds, sizeof microseconds, 0) < 0) {
        err(1, "read");
    }
    return microseconds;
}

static void resume(__u64 call) {
    struct seccomp_notif_resp answer = {.id = call, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer); // It fails only if the caller has died.
}

static void *resume_late(void *call) {
    usleep(delay());
    resume((__u64)call);
    return NULL;
}

static void serve(void) {
    for (;;) {
        struct seccomp_notif call = {0};
        pthread_t thread;
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
            usleep(1000);
        } else if (delay() == 0) {
            resume(call.id);
        } else if (pthread_create(&thread, NULL, resume_late, (void *)call.id) != 0 || pthread_detach(thread) != 0) {
            errx(1, "no thread");
        }
    }
}

static int intercept(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwrite64, 3, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    // A signal must not start a delay anew.
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter);
}

int main(int count, char **arguments) {
    long microseconds;
    if (count < 3 || (setting = open(arguments[1], O_RDWR | O_CREAT | O_CLOEXEC, 0600)) < 0) {
        errx(2, "usage: brake FILE COMMAND... | brake FILE inject=MICROSECONDS");
    }
    if (sscanf(arguments[2], "inject=%ld", &microseconds) == 1) {
        if (write(setting, &microseconds, sizeof microseconds) < 0 || flock(setting, LOCK_EX) != 0) {
            err(1, "%s", arguments[1]);
        }
        return pause();
    }
    if ((listener = intercept()) < 0) {
        err(1, "seccomp");
    }
    pid_t child = fork();
    if (child == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        serve();
    }
    if (child > 0) {
        execvp(arguments[2], arguments + 2);
    }
    err(1, "%s", arguments[2]);
}
