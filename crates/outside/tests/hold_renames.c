// Preloaded into a worker: an export makes the file $RENAME_GATE before its last step, and waits until that is removed.
// It does the same with $RENAMED_GATE after that step.

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void pass(const char *gate, const char *from) {
    if (gate && strstr(from, ".tablestack-draft-")) {
        close(creat(gate, 0600));
        while (access(gate, F_OK) == 0) usleep(10000);
    }
}

int rename(const char *from, const char *to) {
    pass(getenv("RENAME_GATE"), from);
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (result == 0) pass(getenv("RENAMED_GATE"), from);
    return result;
}
