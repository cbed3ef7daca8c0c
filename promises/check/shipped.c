/* Preloaded into the lab, it turns each of its validators into `$SHIPPED run`, the program that operators run. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* A validator of the lab is `validator PLAN N`. Other processes are left alone. */
__attribute__((constructor)) static void begin(int count, char **words) {
    if (count < 4 || strcmp(words[1], "validator")) return;
    char config[1024], parent[16];
    snprintf(config, sizeof config, "%s/validators/%s.toml", words[2], words[3]);
    snprintf(parent, sizeof parent, "%d", getppid());
    execl(getenv("SHIPPED"), "tidewater", "run", "--parent", parent, "--config", config, (char *)0);
    abort();
}
