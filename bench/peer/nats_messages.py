"""NATS JetStream: three servers, file streams of three replicas that always sync, and explicit acks."""

from pathlib import Path

import common
import harness

PORT, ROUTE_PORT = 24030, 24040


def start_server(folder, number):
    routes = ", ".join(f'"nats://{harness.HOST}:{ROUTE_PORT + i}"' for i in range(3))
    config = Path(folder, f"n{number}.conf")
    config.write_text(f"""
        server_name: n{number}
        listen: "{harness.HOST}:{PORT + number}"
        jetstream {{ store_dir: "{folder}/n{number}", sync_interval: always }}
        cluster {{ name: peers, listen: "{harness.HOST}:{ROUTE_PORT + number}", routes: [{routes}] }}
    """)
    server = harness.spawn("nats-server", "-c", config)
    harness.wait_until(lambda: harness.listening(PORT + number), seconds=10)
    return server


def main():
    args = harness.message_parser(__doc__).parse_args()
    with harness.sandbox() as folder:
        servers = [start_server(folder, number) for number in range(3)]
        flags = common.flags(port=PORT, streams=args.lanes, window=args.window, seconds=args.seconds)
        figures = harness.measure_messages(["natsload", *flags], servers)
    common.report(figures)


if __name__ == "__main__":
    main()
