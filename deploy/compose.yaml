# A lab's node in a container. Once, with the invitation that the administrator sent:
#
#   docker compose run --rm -T lab join /dev/stdin --dir lab --no-start < hill-lab.invitation
#
# That prints the curators' token. From then on, `docker compose up -d` runs the node.
services:
  lab:
    build:
      context: ..
      dockerfile: Containerfile
    command: [node, --config, lab/node.toml]
    # The node takes deposits on 127.0.0.1:7500 of this machine, and otherwise only dials out.
    network_mode: host
    volumes:
      - lab:/var/lib/spectramesh
    restart: unless-stopped
    stop_grace_period: 15s
    read_only: true
    # SQLite may need room to sort when it reads a large blib library.
    tmpfs: [/tmp]
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536

volumes:
  lab:
