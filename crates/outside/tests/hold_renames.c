// Preloaded into a worker: an export makes the file $RENAME_GATE before its last step, and waits until that is removed.

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    if (strstr(from, ".tablestack-draft-")) {
        const char *gate = getenv("RENAME_GATE");
        close(creat(gate, 0600));
        while (access(gate, F_OK) == 0) usleep(10000);
    }
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
