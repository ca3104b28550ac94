//! `tablestack mail …`

use crate::output::{self, Stdout};
use crate::{Global, block_on, local_file};
use anyhow::bail;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use std::io::{Read, Write};
use tablestack_client::Error;
use tablestack_client::mail::{Letter, LostMail, Mailbox};
use tablestack_protocol::limits::MAX_MESSAGE_BYTES;

/// Send to and receive from named mailboxes
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Send one message, and return when it is saved
    Send {
        mailbox: String,
        /// `-` for standard input
        body: String,
        /// The sender's name. The send then needs that name's partition too. Without it, receivers see `cli`
        #[arg(long)]
        from: Option<String>,
    },
    /// Wait for messages, print each on a line, and then consume them
    Receive {
        mailbox: String,
        /// Take up to this many of those that are there
        #[arg(long, default_value = "1", value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
        /// Neither wait nor consume
        #[arg(long)]
        peek: bool,
    },
    /// Delete a mailbox, with its state and messages
    Rm { mailbox: String },
}

#[derive(Serialize)]
struct Printed<'a> {
    sender: &'a str,
    seq: u64,
    /// Null unless it is UTF-8.
    body: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body_base64: Option<String>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        match args.verb {
            Verb::Send { mailbox, body, from } => {
                let (mailbox, bodies) = (client.mailbox(&mailbox), [read_body(body)?.into()]);
                match from {
                    Some(sender) => Ok(mailbox.send_all(&sender, &bodies).await?),
                    None => Ok(mailbox.post("cli", &bodies).await?),
                }
            }
            Verb::Receive { mailbox, limit, peek: true } => {
                print(&client.mailbox(&mailbox).peek(limit).await?.letters, global)
            }
            Verb::Receive { mailbox, limit, peek: false } => {
                receive(&client.mailbox(&mailbox), limit, global).await
            }
            Verb::Rm { mailbox } => Ok(client.mailbox(&mailbox).remove().await?),
        }
    })
}

fn read_body(argument: String) -> anyhow::Result<Vec<u8>> {
    if argument != "-" {
        return Ok(argument.into());
    }
    let mut body = Vec::new();
    local_file::check_stdin()?;
    if std::io::stdin().take(MAX_MESSAGE_BYTES as u64 + 1).read_to_end(&mut body)? > MAX_MESSAGE_BYTES {
        bail!("a message may have at most {MAX_MESSAGE_BYTES} bytes; put a file, and send its path");
    }
    Ok(body)
}

/// Printing cannot be part of the transaction. It comes first, so that a crash loses no message.
async fn receive(mailbox: &Mailbox, limit: u32, global: &Global) -> anyhow::Result<()> {
    let delivery = match mailbox.receive(limit).await {
        Err(error) if error.named::<LostMail>().is_some() => {
            return give_up_lost(mailbox, limit, &error).await;
        }
        delivery => delivery?,
    };
    print(&delivery.letters, global)?;
    local_file::sync(std::io::stdout())?;
    output::await_reader()?;
    Ok(mailbox.commit(delivery.step()).await.map(drop)?)
}

/// The next command is another client, and would only be told again.
async fn give_up_lost(mailbox: &Mailbox, limit: u32, lost: &Error) -> anyhow::Result<()> {
    output::remark(lost);
    match mailbox.peek(limit).await {
        Err(error) if error.named::<LostMail>().is_none() => Err(error.into()),
        _ => bail!("those messages have been given up, and no other was received"),
    }
}

fn print(letters: &[Letter], global: &Global) -> anyhow::Result<()> {
    for Letter { sender, seq, body } in letters {
        if global.json {
            let text = str::from_utf8(body).ok();
            let body_base64 = text.is_none().then(|| BASE64_STANDARD.encode(body));
            output::json(&Printed { sender, seq: *seq, body: text, body_base64 })?;
        } else {
            Stdout.write_all(body)?;
            output::line("")?;
        }
    }
    Ok(Stdout.flush()?)
}
