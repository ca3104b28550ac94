name: wheel

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  wheel:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: rustup update stable
      - run: scripts/wheel
      - name: Run the demo from the wheel, outside the checkout
        working-directory: ${{ runner.temp }}
        run: |
          python3 -m venv clean
          clean/bin/pip install "$GITHUB_WORKSPACE"/target/wheels/*.whl
          clean/bin/python -c 'import tablestack'
          clean/bin/tablestack demo
      - uses: actions/upload-artifact@v4
        with:
          name: wheel
          path: target/wheels/*.whl
