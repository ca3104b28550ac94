"""One of a job's two tasks is cancelled, so the job fails. The job's page must name that task.
In the control the task fails by itself.
"""

import subprocess

from lab import CONTROL, main, until

# Debian's Python has Selenium. This prints the page's text, once that has the task's id or has had time for it.
BROWSE = """
import sys, time
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
link, task = sys.argv[1:]
options = webdriver.ChromeOptions()
for flag in "--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--disable-background-networking":
    options.add_argument(flag)
with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
    browser.get(link)
    browser.get(link.split("/sign-in")[0] + "/job#name=two")
    for words, seconds in ("failed", 60), (task, 10):
        end = time.time() + seconds
        while words not in (text := browser.find_element("tag name", "body").text) and time.time() < end:
            time.sleep(0.2)
print(text)
"""
TASK = "part/4711"


def test(lab):
    lab.up()
    argv = ["false"] if CONTROL else ["sleep", "600"]
    lab.submit("two", [{"id": "part/1", "sim": {}}, {"id": TASK, "exec": {"argv": argv}}])
    if not CONTROL:
        lab.run("task", "cancel", "two", TASK)
    until(lambda: lab.rows("select state from jobs") == [("failed",)])
    [link] = [word for word in lab.run("dashboard").split() if "/sign-in" in word]
    browse = ["/usr/bin/python3", "-c", BROWSE, link, TASK]
    text = subprocess.run(browse, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert "two" in text and "failed" in text, text
    return TASK in text, f"the page of the failed job {'names' if TASK in text else 'does not name'} {TASK}"


main(test)
