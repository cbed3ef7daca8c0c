//! A devnet's folder: its genesis, two funded accounts, and a folder for each validator.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_chain::{AccountKey, Allocation, Chain, Member, Money, PROTOCOL, Parameter, Parameters};
use tidewater_lock::Locked;
use tidewater_node::{Config, ValidatorKey};

use crate::genesis::{self, ACCOUNTS_FILE, GENESIS_FILE};
use crate::{files, keys};

const DEFAULT_VALIDATORS: u16 = 4;
const STAKE: u64 = 100;
const OPENING_BALANCE: u64 = 1_000_000_000;

/// Leaves room for 20 million accounts.
const LEAST_BALANCE: u64 = 100;

const ACCOUNT_KEYS: [&str; 2] = ["alice.key", "bob.key"];
const DRAFT_FILE: &str = "genesis.draft.json";
/// It is there while a chain is being made, and shows that the keys beside it are the devnet's own, and unused.
const UNFINISHED_FILE: &str = "unfinished-devnet";

pub(super) fn anchors_of(chain: &Chain) -> PathBuf {
    format!("/dev/shm/tidewater-devnet-{}", chain.id()).into()
}

/// They would stay in memory until a reboot. A validator that was started by hand may still run, and then all stay.
pub(super) fn remove_anchors(anchors: &Path) {
    let files = fs::read_dir(anchors).into_iter().flatten().flatten().flat_map(|it| File::open(it.path()));
    if files.map(Locked::try_new).all(|lock| lock.is_ok()) {
        let _ = fs::remove_dir_all(anchors);
    }
}

/// A devnet's folder, locked against other devnets.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    pub(super) api_port: u16,
    _lock: Locked,
}

impl Folder {
    pub(super) fn lock(path: PathBuf, api_port: u16) -> Result<Self> {
        let name = path.display();
        let lock = fs::create_dir_all(&path).and_then(|()| File::open(&path));
        let lock =
            lock.with_context(|| format!("cannot use the folder {name}; choose another with --dir"))?;
        let lock = Locked::try_new(lock)
            .with_context(|| format!("another devnet is using {name}; stop it, or choose another --dir"))?;
        Ok(Self { path, api_port, _lock: lock })
    }

    pub(super) fn genesis(&self) -> PathBuf {
        self.path.join(GENESIS_FILE)
    }

    pub(super) fn account_keys(&self) -> [PathBuf; 2] {
        ACCOUNT_KEYS.map(|name| self.path.join(name))
    }

    pub(super) fn config(&self, validator: u16) -> PathBuf {
        self.home(validator).join("validator.toml")
    }

    pub(super) fn log(&self, validator: u16) -> PathBuf {
        self.home(validator).join("validator.log")
    }

    /// Where a validator serves HTTP. On a new chain it takes the same number for UDP, so that two devnets clash
    /// only if their API ports do.
    pub(super) fn address(&self, validator: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.api_port + validator).into()
    }

    /// Where the follower is to serve HTTP: after the last validator, or on any port if that one is taken.
    pub(super) fn follower_address(&self, validators: u16) -> Result<SocketAddr> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        Ok(bind(self.api_port.checked_add(validators).unwrap_or(0)).or_else(|_| bind(0))?.local_addr()?)
    }

    fn home(&self, validator: u16) -> PathBuf {
        self.path.join(format!("validator-{validator}"))
    }

    /// The folder's chain, made now if there is none.
    pub(super) fn open(
        &self,
        validators: Option<u16>,
        block_transfers: Option<u32>,
        settings: Vec<Parameter>,
    ) -> Result<Chain> {
        let name = self.path.display();
        if !self.genesis().exists() {
            let count = validators.unwrap_or(DEFAULT_VALIDATORS);
            self.check_ports(count, true)?;
            return self
                .create(count, block_transfers.unwrap_or(Parameters::default().block_transfers), settings)
                .with_context(|| format!("cannot make a chain in {name}; use an empty --dir"));
        }
        let chain = files::read_chain(&self.genesis())?;
        let count = chain.genesis_committee().size() as u16;
        ensure!(self.config(0).exists(), "{name} holds a genesis but no devnet; choose another --dir");
        ensure!(
            validators.is_none_or(|asked| asked == count),
            "the chain in {name} has {count} validators; leave out --validators, or choose another --dir"
        );
        let limit = chain.genesis().parameters.block_transfers;
        ensure!(
            block_transfers.is_none_or(|asked| asked == limit),
            "the chain in {name} has a block limit of {limit}; leave out --block-transfers, or choose another --dir"
        );
        ensure!(
            settings.is_empty() || settings == chain.genesis().settings,
            "the chain in {name} began with other rules of money; leave those options out, or choose another --dir"
        );
        self.check_ports(count, false)?;
        self.finish()?;
        // Release 0.1.0 gave a devnet keys like an operator's.
        self.make_keys_local(&chain).map(|()| chain)
    }

    /// Gives the validators a folder of anchors that takes no root.
    fn make_keys_local(&self, chain: &Chain) -> Result<()> {
        let anchors = anchors_of(chain);
        chain.genesis_committee().ids().try_for_each(|validator| {
            ValidatorKey::make_local(&self.home(validator).join(Config::default().key), anchors.clone())
        })
    }

    fn check_ports(&self, count: u16, udp_too: bool) -> Result<()> {
        ensure!(
            self.api_port.checked_add(count - 1).is_some(),
            "ports end at 65535; choose a lower --api-port"
        );
        for address in (0..count).map(|validator| self.address(validator)) {
            let advice =
                || format!("cannot use port {}; free it, or choose another --api-port", address.port());
            TcpListener::bind(address).with_context(advice)?;
            if udp_too {
                UdpSocket::bind(address).with_context(advice)?;
            }
        }
        Ok(())
    }

    fn create(&self, count: u16, block_transfers: u32, settings: Vec<Parameter>) -> Result<Chain> {
        let is_capped = settings.iter().any(|it| matches!(it, Parameter::MaxAccounts(_)));
        let least_balance = if is_capped { 1 } else { LEAST_BALANCE };
        // Before any key is written, so that the folder stays usable.
        Money::of_genesis(PROTOCOL, least_balance, &settings)?;
        self.begin()?;
        let fund = |path: &PathBuf| {
            let address = AccountKey::from_seed(&keys::new_seed(path)?).address();
            Ok(Allocation { address, balance: OPENING_BALANCE })
        };
        let mut allocations = self.account_keys().iter().map(fund).collect::<Result<Vec<_>>>()?;
        allocations.sort_by_key(|allocation| allocation.address);
        let members = (0..count).map(|validator| self.create_validator(validator)).collect::<Result<_>>()?;

        // The genesis gets its real name last, so that a folder which has one is whole.
        let draft = self.path.join(DRAFT_FILE);
        let parameters = Parameters {
            least_balance,
            block_transfers,
            start_ms: tidewater_node::wall_clock_ms(),
            ..Parameters::default()
        };
        let chain = genesis::write(
            &draft,
            PROTOCOL,
            "devnet".to_owned(),
            (parameters, settings),
            members,
            &allocations,
        )?;
        self.make_keys_local(&chain)?;
        for validator in 0..count {
            tidewater_node::init(
                &Config { genesis: draft.clone(), ..Config::load(self.config(validator))? },
                |_| {},
            )
            .map(drop)?;
        }
        fs::rename(draft, self.genesis())?;
        self.finish().map(|()| chain)
    }

    /// Clears away what an interrupted start has made. Files of the same names that it has not made are refused.
    fn begin(&self) -> Result<()> {
        let marker = self.path.join(UNFINISHED_FILE);
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_home = name.strip_prefix("validator-").is_some_and(|it| it.parse::<u16>().is_ok());
            if is_home || [ACCOUNT_KEYS, [ACCOUNTS_FILE, DRAFT_FILE]].as_flattened().contains(&&*name) {
                ensure!(marker.exists(), "{name} already exists");
                if is_home { fs::remove_dir_all(entry.path()) } else { fs::remove_file(entry.path()) }?;
            }
        }
        Ok(fs::write(marker, "")?)
    }

    fn finish(&self) -> Result<()> {
        let marker = self.path.join(UNFINISHED_FILE);
        if marker.exists() {
            fs::remove_file(marker)?;
        }
        Ok(())
    }

    fn create_validator(&self, validator: u16) -> Result<Member> {
        let (home, address, shared) = (self.home(validator), self.address(validator), Path::new(".."));
        let config = Config {
            genesis: shared.join(GENESIS_FILE),
            accounts: shared.join(ACCOUNTS_FILE),
            listen: Some(address),
            api: address,
            ..Config::default()
        };
        fs::create_dir(&home)?;
        files::create(&self.config(validator), config.render().as_bytes())?;
        let seed = keys::new_seed(&home.join(config.key))?;
        Ok(Member {
            stake: STAKE,
            entry: keys::entry(&seed, format!("validator-{validator}"), address.to_string()),
        })
    }
}
